const { once } = require("node:events");
const fs = require("node:fs");
const http = require("node:http");
const { text } = require("node:stream/consumers");
const { context, trace } = require("@opentelemetry/api");
const { getRPCMetadata } = require("@opentelemetry/core");
const { pino } = require("pino");

const CALL_TIMEOUT_MS = 5000;

const logger = pino();

// Replaces DNS: every host name resolves to 127.0.0.1.
const agent = new http.Agent({
  keepAlive: true,
  family: 4,
  lookup: (_hostname, _options, callback) => callback(null, "127.0.0.1", 4),
});

/** A 4xx status that is passed on to the caller. */
class RejectionError extends Error {
  /** @param {number} statusCode */
  constructor(statusCode) {
    super(http.STATUS_CODES[statusCode]);
    this.statusCode = statusCode;
  }
}

/**
 * Reads the service registry and the dynamic configuration.
 * @returns {{ports: Record<string, number[]>, revisions: Record<string, string>, tokenIterationCount: number, auditPercent: number}}
 */
function readSettings() {
  return JSON.parse(fs.readFileSync(String(process.env.SETTINGS_FILE), "utf8"));
}

/**
 * Calls a random instance of service, with POST if there is a body.
 * @param {string} service
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<object>}
 */
async function callService(service, path, body) {
  const ports = readSettings().ports[service];
  const request = http.request({
    agent,
    host: service,
    port: ports[Math.floor(Math.random() * ports.length)],
    path,
    method: body ? "POST" : "GET",
    headers: { "content-type": "application/json" },
    signal: AbortSignal.timeout(CALL_TIMEOUT_MS),
  });
  request.end(JSON.stringify(body));
  const [response] = /** @type {[http.IncomingMessage]} */ (await once(request, "response"));
  const content = await text(response);
  if (response.statusCode === 402 || response.statusCode === 404) {
    throw new RejectionError(response.statusCode);
  }
  if (response.statusCode !== 200) {
    throw new Error(`upstream returned status=${response.statusCode}`);
  }
  return JSON.parse(content);
}

/**
 * Adapts a function that returns the body of a response.
 * @param {(request: import("express").Request) => Promise<object>} handle
 * @returns {import("express").RequestHandler}
 */
function createHandler(handle) {
  return async (request, response) => {
    try {
      response.json(await handle(request));
    } catch (error) {
      if (error instanceof RejectionError) {
        response.sendStatus(error.statusCode);
        return;
      }
      trace.getActiveSpan()?.recordException(/** @type {Error} */ (error));
      logger.error({ err: error, route: request.route.path }, "request failed");
      response.sendStatus(500);
    }
  };
}

/**
 * Adds attributes to the server span of the current request.
 * @param {import("@opentelemetry/api").Attributes} attributes
 * @returns {void}
 */
function setRequestAttributes(attributes) {
  getRPCMetadata(context.active())?.span.setAttributes(attributes);
}

module.exports = { RejectionError, callService, createHandler, logger, readSettings, setRequestAttributes };
