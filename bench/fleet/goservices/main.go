// Command goservices runs one of the live fleet's Go services: catalog, orders or mailer. OTEL_SERVICE_NAME selects it.
// With LOG_FILE, it forwards that file under the name of another program instead.
package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"syscall"

	"github.com/XSAM/otelsql"
	_ "github.com/jackc/pgx/v5/stdlib"
	"github.com/redis/go-redis/extra/redisotel/v9"
	"github.com/redis/go-redis/v9"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/contrib/instrumentation/runtime"
	"go.opentelemetry.io/otel/attribute"
)

const poolSize = 8

// application has the clients that the services share.
type application struct {
	version  string
	database *sql.DB
	redis    *redis.Client
}

func main() {
	if err := runService(os.Getenv("OTEL_SERVICE_NAME")); err != nil {
		log.New(os.Stderr, "", log.LstdFlags).Fatal(err)
	}
}

func runService(name string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	stopTelemetry, err := startTelemetry(ctx, name)
	if err != nil {
		return err
	}
	if path := os.Getenv("LOG_FILE"); path != "" {
		return forwardLogFile(ctx, path)
	}
	go logReloads(ctx, name)
	app, err := newApplication()
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	switch name {
	case "catalog":
		mux.Handle("GET /products/{id}", jsonHandler(app.getProduct))
		mux.Handle("GET /search", jsonHandler(app.searchProducts))
	case "orders":
		mux.Handle("POST /orders", jsonHandler(app.createOrder))
		go app.exportOrders(ctx)
	case "mailer":
		go app.consumeReceipts(ctx)
	default:
		return fmt.Errorf("OTEL_SERVICE_NAME=%q, expected catalog, orders or mailer", name)
	}
	server := &http.Server{Addr: "127.0.0.1:" + os.Getenv("PORT"), Handler: otelhttp.NewHandler(mux, name)}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.ListenAndServe() }()
	slog.Info("service started", "version", app.version)
	select {
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
		slog.Info("shutting down")
		return errors.Join(server.Shutdown(context.Background()), stopTelemetry(context.Background()))
	}
}

func newApplication() (*application, error) {
	system := otelsql.WithAttributes(attribute.String("db.system.name", "postgresql"))
	database, err := otelsql.Open("pgx", os.Getenv("DATABASE_URL"), system)
	if err != nil {
		return nil, err
	}
	database.SetMaxOpenConns(poolSize)
	database.SetMaxIdleConns(poolSize)
	_, err = otelsql.RegisterDBStatsMetrics(database, system)
	cache := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS_ADDRESS")})
	return &application{version: os.Getenv("VERSION"), database: database, redis: cache},
		errors.Join(err, redisotel.InstrumentTracing(cache), redisotel.InstrumentMetrics(cache), runtime.Start())
}
