package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"
)

type order struct {
	UserID      int             `json:"userId"`
	Currency    string          `json:"currency"`
	Method      string          `json:"method"`
	Billing     json.RawMessage `json:"billing,omitempty"`
	AmountCents int             `json:"amountCents"`
}

func (a *application) createOrder(request *http.Request) (any, error) {
	ctx := request.Context()
	var pending order
	if json.NewDecoder(request.Body).Decode(&pending) != nil {
		return nil, rejectionError(http.StatusBadRequest)
	}
	err := callService(ctx, "cart", fmt.Sprintf("/carts/%d/close", pending.UserID), struct{}{}, &pending)
	if err != nil {
		return nil, fmt.Errorf("close cart: %w", err)
	}
	var id int
	const statement = "INSERT INTO orders (user_id, amount_cents) VALUES ($1, $2) RETURNING id"
	if err := a.database.QueryRowContext(ctx, statement, pending.UserID, pending.AmountCents).Scan(&id); err != nil {
		return nil, fmt.Errorf("insert order: %w", err)
	}
	trace.SpanFromContext(ctx).SetAttributes(attribute.Int("order.id", id))
	chargePath := "/charges"
	if a.version == "1.5.0" { // This release needs a version of payments that is not deployed.
		chargePath = "/v2/charges"
	}
	timeout := time.Duration(mustReadSettings().ChargeTimeoutMillis) * time.Millisecond
	chargeContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := callService(chargeContext, "payments", chargePath, pending, &struct{}{}); err != nil {
		return nil, fmt.Errorf("charge order: %w", err)
	}
	if err := a.publishReceipt(ctx, id); err != nil {
		slog.WarnContext(ctx, "receipt not queued", "error", err)
	}
	slog.InfoContext(ctx, "order created", "order_id", id)
	return map[string]int{"id": id}, nil
}

// exportOrders is a background job that shares the connection pool with the requests.
func (a *application) exportOrders(ctx context.Context) {
	for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
		var workers sync.WaitGroup
		for range mustReadSettings().ExportWorkerCount {
			workers.Go(func() {
				if err := a.exportBatch(ctx); err != nil && ctx.Err() == nil {
					slog.WarnContext(ctx, "export failed", "error", err)
				}
			})
		}
		workers.Wait()
	}
}

// exportBatch holds a connection for the duration of an upload.
func (a *application) exportBatch(ctx context.Context) error {
	const uploadDuration = 2 * time.Second
	connection, err := a.database.Conn(ctx)
	if err != nil {
		return err
	}
	time.Sleep(uploadDuration)
	return errors.Join(connection.PingContext(ctx), connection.Close())
}
