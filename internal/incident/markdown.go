package incident

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/investigate/report"
)

// FormatMarkdown returns source as one page for a hand-over or a postmortem.
func (s *Service) FormatMarkdown(tenant string, source *client.Incident) []byte {
	var page report.MarkdownWriter
	page.WriteLine("# Incident %d: %s\n\nIt was opened at %s, and is %s.",
		source.ID, source.Title, source.CreatedAt, source.Status)
	writeImpact(&page, source)
	writeCause(&page, source)
	page.WriteLine("\n## Timeline\n")
	for _, event := range source.Timeline {
		if event.Author == "" {
			page.WriteLine("- %s: %s", event.Time, event.Text)
		} else {
			page.WriteLine("- %s, **%s**: %s", event.Time, event.Author, event.Text)
		}
	}
	page.WriteList("What could not be seen", source.Findings.Gaps)
	page.WriteLine("\n## Links\n")
	formatLink := func(view string, parameters url.Values) report.URL {
		return report.URL(s.options.Ruler.FormatLink(tenant, view, parameters))
	}
	page.WriteLine("- [This incident](%s)", formatLink(fmt.Sprint("incidents/", source.ID), nil))
	if source.Findings.Report != "" {
		page.WriteLine("- [The report with the evidence](%s)", formatLink("investigations/"+source.Findings.Report, nil))
	}
	for _, other := range source.Reports {
		if other.ID != source.Findings.Report {
			page.WriteLine("- [Report on %s, %s](%s)", cmp.Or(other.Service, "all services"), other.AddedAt,
				formatLink("investigations/"+other.ID, nil))
		}
	}
	for _, held := range listHeldFindings(source) {
		parameters := url.Values{"snapshot": {held.Snapshot}}
		if !held.Current.IsZero() {
			parameters.Set("start", held.Current.Start.Format(time.RFC3339))
			parameters.Set("end", held.Current.End.Format(time.RFC3339))
		}
		page.WriteLine("- [The records of its snapshot](%s), which is held until %s", formatLink("logs", parameters),
			held.HeldUntil)
	}
	return page.Bytes()
}

// listHeldFindings returns one element for each held snapshot of source.
func listHeldFindings(source *client.Incident) (held []client.IncidentFindings) {
	lastHold := client.IncidentFindings{Snapshot: source.HeldSnapshot, HeldUntil: source.HeldUntil}
	candidates, isListed := append([]client.IncidentFindings{source.Findings}, source.OtherFindings...), map[string]bool{}
	for _, candidate := range append(candidates, lastHold) {
		if !candidate.HeldUntil.IsZero() && !isListed[candidate.Snapshot] {
			held, isListed[candidate.Snapshot] = append(held, candidate), true
		}
	}
	return held
}

func writeImpact(page *report.MarkdownWriter, source *client.Incident) {
	const maxSummaryCount = 3
	impact := slices.Clip(source.Findings.Impact)
	for _, alert := range source.Alerts[:min(len(source.Alerts), maxSummaryCount)] {
		if alert.Summary != "" {
			impact = append(impact, alertKey{alert.Name, alert.Service}.String()+": "+alert.Summary)
		}
	}
	if len(impact) == 0 {
		impact = []string{"No report has measured it."}
	}
	page.WriteList("Impact", impact)
}

func writeCause(page *report.MarkdownWriter, source *client.Incident) {
	page.WriteLine("\n## Cause\n")
	if source.ConfirmedCause != "" {
		page.WriteLine("**Confirmed:** %s", source.ConfirmedCause)
	} else {
		page.WriteLine("Nobody has confirmed a cause.")
	}
	if source.Findings.Report != "" {
		page.WriteLine("\n**Investigation:** %s", describeLikelyCause(source.Findings.Summary, source.Findings.Probability))
	}
	if source.Findings.Detail != "" {
		page.WriteLine("\n> %s", source.Findings.Detail)
	}
	for _, summary := range source.Findings.OtherCauses {
		isOfAlerts := func(other client.IncidentFindings) bool { return other.Summary == summary }
		if !slices.ContainsFunc(source.OtherFindings, isOfAlerts) {
			page.WriteLine("\n**Also:** %s", summary)
		}
	}
	for _, other := range source.OtherFindings {
		page.WriteLine("\n**From %s to %s:** %s", other.Current.Start, other.Current.End,
			describeLikelyCause(other.Summary, other.Probability))
		for _, summary := range other.Impact {
			page.WriteLine("- %s", summary)
		}
	}
}
