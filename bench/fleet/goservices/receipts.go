package main

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
)

const receiptQueue = "receipts"

var (
	tracer          = otel.Tracer("receipts")
	queueAttributes = trace.WithAttributes(
		attribute.String("messaging.system", "redis"), attribute.String("messaging.destination.name", receiptQueue))
)

// receipt is a message from orders to mailer.
type receipt struct {
	OrderID int                    `json:"orderId"`
	Headers propagation.MapCarrier `json:"headers"`
}

func (a *application) publishReceipt(ctx context.Context, orderID int) error {
	ctx, span := tracer.Start(ctx, "send "+receiptQueue, trace.WithSpanKind(trace.SpanKindProducer), queueAttributes)
	message := receipt{OrderID: orderID, Headers: propagation.MapCarrier{}}
	otel.GetTextMapPropagator().Inject(ctx, message.Headers)
	encoded, err := json.Marshal(message)
	if err == nil {
		err = a.redis.LPush(ctx, receiptQueue, encoded).Err()
	}
	return endSpan(span, err)
}

func (a *application) consumeReceipts(ctx context.Context) {
	for ctx.Err() == nil {
		keyAndValue, err := a.redis.BRPop(ctx, 2*time.Second, receiptQueue).Result()
		if err == nil {
			err = a.sendReceipt(context.WithoutCancel(ctx), keyAndValue[1])
		}
		if err != nil && !errors.Is(err, redis.Nil) && ctx.Err() == nil {
			slog.ErrorContext(ctx, "receipt not sent", "error", err)
			time.Sleep(time.Second)
		}
	}
}

func (a *application) sendReceipt(ctx context.Context, encoded string) error {
	var message receipt
	if err := json.Unmarshal([]byte(encoded), &message); err != nil {
		return err
	}
	ctx = otel.GetTextMapPropagator().Extract(ctx, message.Headers)
	ctx, span := tracer.Start(ctx, "process "+receiptQueue, trace.WithSpanKind(trace.SpanKindConsumer), queueAttributes)
	if a.version == "1.5.0" { // This release parses the order ID as an octal number.
		if _, err := strconv.ParseInt("0"+strconv.Itoa(message.OrderID), 0, 64); err != nil {
			return endSpan(span, err)
		}
	}
	err := callService(ctx, "api.mail.example", "/messages", message.OrderID, &struct{}{})
	if err == nil {
		slog.InfoContext(ctx, "receipt sent", "order_id", message.OrderID)
	}
	return endSpan(span, err)
}

// endSpan sets the status of span from err, ends it and returns err.
func endSpan(span trace.Span, err error) error {
	if err != nil {
		span.SetStatus(codes.Error, err.Error())
	}
	span.End()
	return err
}
