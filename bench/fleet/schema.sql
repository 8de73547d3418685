CREATE TABLE products (id integer PRIMARY KEY, category integer NOT NULL, description text NOT NULL);
INSERT INTO products SELECT id, id % 10, repeat(md5(id::text), 2) FROM generate_series(0, 999) id;

CREATE TABLE reviews (product_id integer NOT NULL, stars integer NOT NULL);
INSERT INTO reviews SELECT id / 25, 1 + id % 5 FROM generate_series(0, 599999) id;
CREATE INDEX reviews_by_product ON reviews (product_id);

CREATE TABLE orders (id serial PRIMARY KEY, user_id integer NOT NULL, amount_cents integer NOT NULL);
CREATE TABLE ledger (id serial PRIMARY KEY, user_id integer NOT NULL, amount_cents integer NOT NULL);

CREATE TABLE exchange_rates (currency text PRIMARY KEY, rate real NOT NULL);
INSERT INTO exchange_rates VALUES ('USD', 1), ('EUR', 1.08), ('GBP', 1.27), ('INR', 0.012);

VACUUM ANALYZE;
