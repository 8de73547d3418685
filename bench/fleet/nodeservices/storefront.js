const { rateLimit } = require("express-rate-limit");
const { callService, createHandler, logger, setRequestAttributes } = require("./common");

const MAX_REQUESTS_PER_SECOND = 20;

/**
 * @param {import("express").Express} app
 * @returns {void}
 */
exports.registerRoutes = (app) => {
  app.use((request, _response, next) => {
    setRequestAttributes({ "user.id": request.get("x-user-id"), "client.platform": request.get("x-platform") });
    // Release 1.5.0 validates a signature with a pattern that backtracks exponentially.
    if (process.env.VERSION === "1.5.0" && /^(\w+)+$/.test(`${request.get("x-user-id")?.padStart(23, "0")}=`)) {
      logger.warn("unpadded signature");
    }
    next();
  });
  app.use(rateLimit({ windowMs: 1000, limit: MAX_REQUESTS_PER_SECOND, keyGenerator: () => "instance" }));
  app.get("/products/:id", createHandler((request) => callService("catalog", request.url)));
  app.get("/search", createHandler((request) => callService("catalog", request.url)));
  app.post("/carts/:user/items", createHandler((request) => callService("cart", request.url, request.body)));
  app.post("/checkout", createHandler(async (request) => {
    const order = await callService("orders", "/orders", request.body);
    logger.info({ order }, "checkout completed");
    return order;
  }));
};
