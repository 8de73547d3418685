package incident

import (
	"cmp"
	"fmt"
	"net/url"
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
	if source.HeldSnapshot != "" {
		page.WriteLine("- [The records of its snapshot](%s), which is held until %s",
			formatLink("logs", url.Values{
				"snapshot": {source.HeldSnapshot}, "start": {source.Findings.Current.Start.Format(time.RFC3339)},
				"end": {source.Findings.Current.End.Format(time.RFC3339)},
			}), source.HeldUntil)
	}
	return page.Bytes()
}

func writeImpact(page *report.MarkdownWriter, source *client.Incident) {
	const maxSummaryCount = 3
	impact := source.Findings.Impact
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
		page.WriteLine("\n**Investigation:** %s", describeLikelyCause(source.Findings))
	}
	if source.Findings.Detail != "" {
		page.WriteLine("\n> %s", source.Findings.Detail)
	}
	for _, summary := range source.Findings.OtherCauses {
		page.WriteLine("\n**Also:** %s", summary)
	}
}
