package investigate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	forwardMethod = "investigate.forward.1"
	// coordinatorCheckInterval is how soon a running investigation leaves a node that becomes degraded.
	coordinatorCheckInterval = 500 * time.Millisecond
)

// Coordinators chooses the node that runs an investigation instead of this one. The zero Peer is this node.
type Coordinators interface {
	// ChooseSubstitute returns a node while this one is degraded. A running investigation then starts again there.
	ChooseSubstitute() model.Peer
	// ChooseFasterNode returns a node while this one lacks CPU time. It applies only to new investigations, because
	// a running one can be what takes that time.
	ChooseFasterNode() model.Peer
}

// forwardedRequest is an investigation that another node has received and authorized.
type forwardedRequest struct {
	Tenant  string        `cbor:"1,keyasint"`
	KeyID   auth.KeyID    `cbor:"2,keyasint"`           // The creator of the pin.
	Request []byte        `cbor:"3,keyasint"`           // JSON, which keeps the digits of times and of numbers in filters.
	Age     time.Duration `cbor:"4,keyasint,omitempty"` // Since the first node received it.
}

// forwardedResponse includes the investigation's error, so that an error of the call is always a transport failure.
type forwardedResponse struct {
	Result   []byte             `cbor:"1,keyasint,omitempty"` // JSON, followed by the trailer of dispatch.Statistics.
	Error    *model.Error       `cbor:"2,keyasint,omitempty"`
	Timeline steptimer.Timeline `cbor:"3,keyasint"`
}

// Investigate runs an investigation, stores it durably, and returns the JSON of its Result.
func (s *Service) Investigate(ctx context.Context, tenant string, request Request) (json.RawMessage, error) {
	receivedAt := time.Now()
	if s.coordinators == nil {
		return s.coordinateInvestigation(ctx, tenant, request, receivedAt)
	}
	coordinator := cmp.Or(s.coordinators.ChooseSubstitute(), s.coordinators.ChooseFasterNode())
	if coordinator.ID == 0 {
		localContext, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			// A second attempt would wait for MaxWait again.
			for request.MaxWait == "" && admission.Sleep(localContext, coordinatorCheckInterval) == nil {
				if s.coordinators.ChooseSubstitute().ID != 0 {
					cancel()
				}
			}
		}()
		result, err := s.coordinateInvestigation(localContext, tenant, request, receivedAt)
		if err == nil || localContext.Err() == nil || ctx.Err() != nil {
			return result, err
		}
		coordinator = s.coordinators.ChooseSubstitute()
	}
	if coordinator.ID != 0 {
		result, err := s.callCoordinator(ctx, coordinator, tenant, request, receivedAt)
		if !errors.Is(err, errCallFailed) {
			return result, err
		}
	}
	return s.coordinateInvestigation(ctx, tenant, request, receivedAt)
}

var errCallFailed = model.Errorf(model.CodeUnavailable, "the call of another coordinator has failed")

// callCoordinator runs the investigation on coordinator. It returns errCallFailed if that node is unreachable.
func (s *Service) callCoordinator(
	ctx context.Context, coordinator model.Peer, tenant string, request Request, receivedAt time.Time,
) (json.RawMessage, error) {
	encodedRequest, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, call := admission.Start(ctx, admission.Investigation, tenant) // The call does not wait behind copies of files.
	defer call.Finish()
	response, err := rpc.Invoke[forwardedRequest, forwardedResponse](ctx, s.Transport, coordinator, rpc.Bulk,
		forwardMethod, forwardedRequest{tenant, auth.GetKeyID(ctx), encodedRequest, time.Since(receivedAt)})
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, err
	case err != nil:
		s.Transport.GetAvoidanceList().Avoid(coordinator.ID, avoidance.Unreachable, avoidance.DefaultDuration)
		return nil, errCallFailed
	case response.Error != nil:
		return nil, response.Error
	}
	steptimer.AddTimeline(ctx, response.Timeline)
	steptimer.EndStep(ctx, "forward")
	return dispatch.GetStatistics(ctx).MergeTrailer(response.Result)
}

func (s *Service) handleForwardedRequest(ctx context.Context, forwarded forwardedRequest) (forwardedResponse, error) {
	var request Request
	decoder := json.NewDecoder(bytes.NewReader(forwarded.Request))
	decoder.UseNumber()
	if err := decoder.Decode(&request); err != nil {
		return forwardedResponse{}, err
	}
	statistics := &dispatch.Statistics{}
	ctx = dispatch.WithStatistics(auth.WithKeyID(ctx, forwarded.KeyID), statistics)
	ctx, timer := steptimer.Start(ctx)
	result, err := s.coordinateInvestigation(ctx, forwarded.Tenant, request, time.Now().Add(-forwarded.Age))
	if err != nil {
		return forwardedResponse{Error: model.AsError(err)}, nil
	}
	return forwardedResponse{Result: statistics.AppendTrailer(slices.Clip(result)), Timeline: timer.GetTimeline()}, nil
}
