// Runs one of the live fleet's Node.js services: storefront, cart or payments. OTEL_SERVICE_NAME selects it.
// The SDK is loaded with `--require @opentelemetry/auto-instrumentations-node/register`.
const express = require("express");

const FLUSH_TIMEOUT_MS = 1500;

const app = express();
app.use(express.json());
require(`./${process.env.OTEL_SERVICE_NAME}`).registerRoutes(app);

const { logger } = require("./common");
const server = app.listen(Number(process.env.PORT), "127.0.0.1", () => {
  logger.info({ version: process.env.VERSION }, "service started");
});
server.keepAliveTimeout = 0;
process.on("SIGTERM", () => {
  logger.info("shutting down");
  server.close(() => setTimeout(() => process.exit(0), FLUSH_TIMEOUT_MS));
});
