const { pbkdf2Sync } = require("node:crypto");
const { Redis } = require("ioredis");
const { createHandler, logger, readSettings } = require("./common");

const CART_TTL_SECONDS = 120;
const ITEM_PRICE_CENTS = 1250;
const SHIPPING_CENTS = 499;

const redis = new Redis(`redis://${process.env.REDIS_ADDRESS}`, { maxRetriesPerRequest: 1 });
redis.on("error", (error) => logger.error({ err: error }, "connection error"));

/**
 * @param {import("express").Express} app
 * @returns {void}
 */
exports.registerRoutes = (app) => {
  app.post("/carts/:user/items", createHandler(async (request) => {
    const key = `cart:${request.params.user}`;
    const quantity = await redis.hincrby(key, request.body.productId, 1);
    await redis.expire(key, CART_TTL_SECONDS);
    logger.info(`added product ${request.body.productId} to ${key}`);
    const token = pbkdf2Sync(key, String(quantity), readSettings().tokenIterationCount, 16, "sha256");
    return { quantity, token: token.toString("hex") };
  }));
  app.post("/carts/:user/close", createHandler(async (request) => {
    const key = `cart:${request.params.user}`;
    const itemCount = (await redis.hvals(key)).reduce((sum, quantity) => sum + Number(quantity), 0);
    await redis.del(key);
    return { amountCents: SHIPPING_CENTS + itemCount * ITEM_PRICE_CENTS };
  }));
};
