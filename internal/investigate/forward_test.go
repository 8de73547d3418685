package investigate

import (
	"context"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

type fixedCoordinators struct{ substitute, fasterNode model.Peer }

func (c fixedCoordinators) ChooseSubstitute() model.Peer { return c.substitute }
func (c fixedCoordinators) ChooseFasterNode() model.Peer { return c.fasterNode }

func TestInvestigationRunsOnTheChosenCoordinator(t *testing.T) {
	startCoordinator := func(id model.NodeID, message string) *rpc.Transport {
		transport := rpctest.NewTransport(t, id)
		rpc.Register(transport, forwardMethod, func(context.Context, forwardedRequest) (forwardedResponse, error) {
			return forwardedResponse{Error: model.AsError(model.Errorf(model.CodeUnavailable, "%s", message))}, nil
		})
		return transport
	}
	substitute, fasterNode := startCoordinator(2, "substitute").Self(), startCoordinator(3, "faster").Self()
	closedTransport := startCoordinator(4, "closed")
	closedTransport.Close()
	request := Request{MaxWait: "invalid"}
	localMessage := model.AsError(validateRequest(&request)).Message
	for coordinators, expected := range map[fixedCoordinators]string{
		{}:                                   localMessage,
		{fasterNode: fasterNode}:             "faster",
		{substitute, fasterNode}:             "substitute",
		{fasterNode: closedTransport.Self()}: localMessage,
	} {
		engine := &Engine{EngineOptions: EngineOptions{Transport: rpctest.NewTransport(t, 1)}}
		service := NewService(ServiceOptions{Engine: engine, Coordinators: coordinators})
		if _, err := service.Investigate(t.Context(), "tenant", request); model.AsError(err).Message != expected {
			t.Errorf("coordinators=%+v: error=%v, expected %q", coordinators, err, expected)
		}
	}
}
