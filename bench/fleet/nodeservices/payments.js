const { Pool } = require("pg");
const { RejectionError, callService, createHandler, logger, readSettings, setRequestAttributes } = require("./common");

const pool = new Pool({ connectionString: process.env.DATABASE_URL });
pool.on("error", (error) => logger.error({ err: error.message }, "idle connection failed"));

/**
 * @param {import("express").Request} request
 * @returns {Promise<object>}
 */
async function createCharge(request) {
  const { amountCents, billing, currency, method, userId } = request.body;
  setRequestAttributes({ "payment.currency": currency, "payment.method": method });
  // Release 1.5.0 assumes that the optional billing address is present.
  const postalCode = process.env.VERSION === "1.5.0" ? billing.postalCode : billing?.postalCode;
  const rates = await pool.query("SELECT rate FROM exchange_rates WHERE currency = $1", [currency]);
  const settledCents = Math.round(amountCents * rates.rows[0].rate);
  try {
    await callService("api.bank.example", "/authorizations", { settledCents, postalCode });
  } catch (error) {
    if (error instanceof RejectionError) {
      logger.warn(`payment of user ${userId} declined`);
    }
    throw error;
  }
  await pool.query("INSERT INTO ledger (user_id, amount_cents) VALUES ($1, $2)", [userId, settledCents]);
  if (Math.random() * 100 < readSettings().auditPercent) {
    const connection = await pool.connect(); // The audit does not release it.
    await connection.query("SELECT count(*) FROM ledger WHERE user_id = $1", [userId]);
  }
  logger.info({ currency, settledCents }, "payment captured");
  return { settledCents };
}

/**
 * @param {import("express").Express} app
 * @returns {void}
 */
exports.registerRoutes = (app) => {
  app.post("/charges", createHandler(createCharge));
};
