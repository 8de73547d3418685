package main

import (
	"bufio"
	"context"
	"os/exec"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	otellog "go.opentelemetry.io/otel/log"
)

// forwardLogFile sends each line of the file at path as a record without a severity, as a log agent without a parser does.
func forwardLogFile(ctx context.Context, path string) error {
	tail := exec.CommandContext(ctx, "tail", "--lines=+1", "--follow", path)
	output, err := tail.StdoutPipe()
	if err != nil {
		return err
	}
	if err := tail.Start(); err != nil {
		return err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var record otellog.Record
		record.SetObservedTimestamp(time.Now())
		record.SetBody(attribute.StringValue(lines.Text()))
		otel.Logger("").Emit(ctx, record)
	}
	return tail.Wait()
}
