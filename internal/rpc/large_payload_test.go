package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestPeerIsNotSilentWhileThisNodeDoesNotRead(t *testing.T) {
	client := newClientConnection(startEchoNode(t, 1, Options{}), model.Peer{ID: 2}, false)
	client.calls[1] = pendingCall{}
	if _, err := (activityReader{strings.NewReader("header"), client.connection}).Read(make([]byte, 6)); err != nil {
		t.Fatal(err)
	}
	for range 2 * keepaliveTicksPerTimeout {
		client.countSilentTick()
	}
	if client.silentTickCount != 0 {
		t.Errorf("silent_tick_count=%d between two reads, expected 0", client.silentTickCount)
	}
}

func TestSmallAndLargeFramesKeepTheirOrder(t *testing.T) {
	options := Options{PeerTimeout: time.Minute}
	client, server := startEchoNode(t, 1, options), startEchoNode(t, 2, options)
	sizes := []int{1, 200 << 10, largePayloadBytes, 2, 3, 2 * largePayloadBytes, largePayloadBytes + 1, 4}
	messages := make(chan []byte, len(sizes))
	server.HandleMessage("message", func(_ model.Peer, message []byte) { messages <- message })
	for range 10 {
		for index, size := range sizes {
			if err := client.Send(server.Self(), Log, "message", bytes.Repeat([]byte{byte(index)}, size)); err != nil {
				t.Fatal(err)
			}
		}
		for index, size := range sizes {
			if actual := <-messages; !bytes.Equal(actual, bytes.Repeat([]byte{byte(index)}, size)) {
				t.Fatalf("message %d has size_bytes=%d, expected %d", index, len(actual), size)
			}
		}
	}
}

func TestUnsentResponseIsReserved(t *testing.T) {
	const responseBytes = 8 * largePayloadBytes
	registry := prometheus.NewRegistry()
	controller := admission.NewController(admission.Options{MemoryBytes: 1 << 30, Registerer: registry})
	transport := startEchoNode(t, 1, Options{Admission: controller})
	transport.Handle("large", func(context.Context, model.Peer, []byte) ([]byte, error) {
		return make([]byte, responseBytes), nil
	})
	server := &serverConnection{
		connection: newConnection(t.Context()), transport: transport, calls: map[uint64]context.CancelFunc{},
	}
	serverEnd, clientEnd := net.Pipe()
	defer clientEnd.Close()
	go func() { _ = server.flushQueue(serverEnd) }()
	ctx, request := controller.Start(t.Context(), admission.Read, "tenant")
	defer request.Finish()
	server.startCall(frameHeader{method: "large"},
		admission.AppendIdentity(ctx, wire.AppendUvarints(nil, 0), model.MaxClusterVersion), false)
	waitForReservation := func(expectedBytes float64) {
		waittest.WaitUntil(t, 10*time.Second, "the reservation has its expected size", func() bool {
			families, _ := registry.Gather()
			reservedBytes := 0.0
			for _, family := range families {
				for _, metric := range family.GetMetric() {
					if family.GetName() == "epochstore_admission_reserved_bytes" {
						reservedBytes += metric.GetGauge().GetValue()
					}
				}
			}
			return reservedBytes == expectedBytes
		})
	}
	waitForReservation(responseBytes)
	if _, err := io.CopyN(io.Discard, clientEnd, frameHeaderBytes+responseBytes); err != nil {
		t.Fatal(err)
	}
	waitForReservation(0)
}
