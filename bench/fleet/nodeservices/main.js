// Runs one of the live fleet's Node.js services: storefront, cart or payments. OTEL_SERVICE_NAME selects it.
// The SDK is loaded with `--require @opentelemetry/auto-instrumentations-node/register`.
const express = require("express");

const FLUSH_TIMEOUT_MS = 1500;
const RELOAD_INTERVAL_MS = 1000;

const app = express();
app.use(express.json());
require(`./${process.env.OTEL_SERVICE_NAME}`).registerRoutes(app);

const { logger, readSettings } = require("./common");
const service = String(process.env.OTEL_SERVICE_NAME);
let revision = readSettings().revisions[service];
setInterval(() => {
  const current = readSettings().revisions[service];
  if (current !== revision) {
    revision = current;
    logger.info(`now using settings ${revision}`);
  }
}, RELOAD_INTERVAL_MS);
const server = app.listen(Number(process.env.PORT), "127.0.0.1", () => {
  logger.info({ version: process.env.VERSION }, "service started");
});
server.keepAliveTimeout = 0;
process.on("SIGTERM", () => {
  logger.info("shutting down");
  server.close(() => setTimeout(() => process.exit(0), FLUSH_TIMEOUT_MS));
});
