package incident

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler"
)

const (
	maxTitleLength, maxTextLength = 200, 10_000
	// maxNoteBytes limits the entries of an incident when a note is added. Twice as much leaves room for other changes.
	maxNoteBytes    = 512 << 10
	maxHoldDuration = 30 * model.Day
)

var updateMethod = method[updateRequest, client.Incident]{"incident.update.1", (*tenantStore).updateIncident}

type updateRequest struct {
	client.IncidentUpdate
	ID           int // Zero creates an incident.
	HoldDuration time.Duration
	KeepsHolds   bool // It may end or shorten none.

	report               *client.Investigation
	findInput            func(query string) ruler.ConditionInput
	heldSnapshot, holder string
}

// Create opens an incident.
func (s *Service) Create(ctx context.Context, tenant string, update client.IncidentUpdate) (client.Incident, error) {
	return s.Update(ctx, tenant, 0, update, false)
}

// Update changes the incident with the positive id. It ends or shortens a hold only if isAdmin.
func (s *Service) Update(
	ctx context.Context, tenant string, id int, update client.IncidentUpdate, isAdmin bool,
) (client.Incident, error) {
	masker := s.options.Control.State().GetMasker(tenant)
	for _, text := range []*string{&update.Title, &update.Note, &update.ConfirmedCause, &update.Author} {
		*text = masker.MaskNote(*text)
	}
	request := updateRequest{IncidentUpdate: update, ID: id, KeepsHolds: !isAdmin}
	if err := request.normalize(); err != nil {
		return client.Incident{}, err
	}
	return updateMethod.call(ctx, s, tenant, request)
}

func (r *updateRequest) normalize() (err error) {
	for _, field := range []struct {
		name      string
		text      *string
		maxLength int
	}{
		{"title", &r.Title, maxTitleLength}, {"note", &r.Note, maxTextLength}, {"confirmed_cause", &r.ConfirmedCause, maxTextLength},
		{"author", &r.Author, maxTitleLength}, {"request_id", &r.RequestID, maxTitleLength}, {"report", &r.Report, maxTitleLength},
		{"status", &r.Status, maxTitleLength}, {"hold", &r.Hold, maxTitleLength},
	} {
		*field.text = strings.TrimSpace(strings.ReplaceAll(strings.TrimPrefix(*field.text, "\ufeff"), "\r\n", "\n"))
		if length := utf8.RuneCountInString(*field.text); length > field.maxLength {
			return model.Errorf(model.CodeInvalidArgument, "%s has length=%d, above the limit %d", field.name, length, field.maxLength)
		}
	}
	r.HoldDuration, err = model.ParseDuration(cmp.Or(r.Hold, "0s"))
	switch r.Status = strings.ToLower(r.Status); {
	case err != nil || r.HoldDuration < 0 || r.HoldDuration > maxHoldDuration:
		return model.Errorf(model.CodeInvalidArgument, "hold=%q is not a duration from 0s to 30d", r.Hold)
	case r.Status != "" && r.Status != client.IncidentOpen && r.Status != client.IncidentClosed:
		return model.Errorf(model.CodeInvalidArgument, "status=%q is neither open nor closed", r.Status)
	case r.ID == 0 && r.Title+r.Report == "":
		return model.Errorf(model.CodeInvalidArgument, "a new incident needs a title or a report")
	case r.Title+r.Note+r.ConfirmedCause+r.Report+r.Status+r.Hold == "":
		return model.Errorf(model.CodeInvalidArgument, "the update needs a title, note, report, confirmed_cause, status or hold")
	default:
		return nil
	}
}

func (s *tenantStore) updateIncident(ctx context.Context, request updateRequest) (_ client.Incident, err error) {
	if request.findInput = s.findConditionInput; request.Report != "" {
		if request.report, err = s.decodeReport(s.options.Investigations.Results.Get(ctx, s.tenant,
			request.Report)); err != nil {
			return client.Incident{}, err
		}
	}
	if request.Hold != "" {
		if err := s.holdSnapshot(ctx, &request); err != nil {
			return client.Incident{}, err
		}
	}
	var updated *state
	if _, err := s.commit(ctx, func(ctx context.Context, t *transaction) (err error) {
		updated, err = s.applyUpdate(ctx, t, &request)
		return err
	}); err != nil {
		return client.Incident{}, err
	}
	return updated.describe(s.listActiveHolds(updated)), nil
}

// addReport does nothing without r.report.
func (r *updateRequest) addReport(current *state, now time.Time) {
	if latest, _ := current.splitAlerts(); r.report != nil {
		current.addReport(&examination{
			alerts: latest, episode: current.Episode, report: r.report, isManual: true, findInput: r.findInput,
		}, now)
	}
}

func (r *updateRequest) isAppliedTo(current *state) bool {
	return r.RequestID != "" && slices.ContainsFunc(current.Entries, func(other entry) bool { return other.RequestID == r.RequestID })
}

func (r *updateRequest) checkLimits(current *state) error {
	const entryOverheadBytes = 100
	sizeBytes, limitBytes := len(r.Note)+len(r.ConfirmedCause), maxNoteBytes
	for _, other := range current.Entries {
		sizeBytes += entryOverheadBytes + len(other.Text) + len(other.Author) + len(other.RequestID)
	}
	if r.Note == "" {
		limitBytes *= 2
	}
	if sizeBytes > limitBytes {
		return model.Errorf(model.CodeTooLarge, "the timeline of incident id=%d would exceed limit_bytes=%d", current.ID, limitBytes)
	}
	if r.Report != "" && len(current.Reports) >= maxReportCount && !current.hasReport(r.Report) {
		return model.Errorf(model.CodeTooLarge, "incident id=%d has reached the limit of %d reports", current.ID, maxReportCount)
	}
	return nil
}

func (s *tenantStore) applyUpdate(ctx context.Context, t *transaction, request *updateRequest) (current *state, err error) {
	if request.ID != 0 {
		current, err = s.resolveIncident(ctx, &t.version, request.ID)
	} else if candidates := t.listActive(); slices.ContainsFunc(candidates, request.isAppliedTo) {
		current = candidates[slices.IndexFunc(candidates, request.isAppliedTo)]
	} else {
		current = t.createIncident()
	}
	if err != nil || request.isAppliedTo(current) {
		return current, err
	}
	if err := request.checkLimits(current); err != nil {
		return nil, err
	}
	current = t.edit(current)
	request.changeState(current, t.now)
	return current, nil
}

// changeState also adds an entry for each change, so that of concurrent ones none is lost.
func (r *updateRequest) changeState(current *state, now time.Time) {
	addEntry := func(kind, text string) {
		current.Entries = append(current.Entries, entry{client.IncidentEvent{Time: now, Kind: kind, Author: r.Author, Text: text}, r.RequestID})
	}
	if r.ID == 0 {
		addEntry(kindUpdate, "Opened the incident.")
	} else if r.Title != "" {
		addEntry(kindUpdate, "Changed the title to: "+r.Title)
	}
	if r.report != nil {
		r.addReport(current, now)
		addEntry(kindUpdate, "Added a report on "+cmp.Or(r.report.Service, "all services")+".")
	}
	headline, _, _ := strings.Cut(current.Findings.Summary, ". ")
	current.Title = cmp.Or(r.Title, current.Title, shortenText(headline, maxTitleLength))
	if r.Note != "" {
		addEntry(kindNote, r.Note)
	}
	if r.ConfirmedCause != "" {
		current.ConfirmedCause = r.ConfirmedCause
		for index := range current.Alerts {
			current.Alerts[index].FollowsConfirmation = false
		}
		addEntry(kindCause, "Confirmed the cause: "+r.ConfirmedCause)
	}
	if r.Hold != "" {
		addEntry(kindUpdate, r.applyHold(current))
	}
	switch r.Status {
	case client.IncidentClosed:
		current.ClosedAt, current.DueAt = now, time.Time{}
		addEntry(kindUpdate, "Closed the incident.")
	case client.IncidentOpen:
		current.ClosedAt = time.Time{}
		addEntry(kindUpdate, "Reopened the incident.")
	}
}
