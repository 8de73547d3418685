package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

func newAuditCommand(flags *connectionFlags) *cobra.Command {
	var request client.AuditRequest
	var limit int
	var minSize string
	command := &cobra.Command{
		Use: "audit", Short: "List who has read or changed what, newest first; --json prints one record per line", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			const pageLimit = 1000
			minBytes, err := humanize.ParseBytes(minSize)
			if err != nil || limit < 0 {
				return fmt.Errorf("--min-size=%q must be a size such as 10MB, and --limit=%d at least 0", minSize, limit)
			}
			request.Tenant, request.MinResponseBytes = flags.options.Tenant, int64(minBytes)
			rows := [][]string{{"TIME", "PRINCIPAL", "TENANT", "STATUS", "SIZE", "REQUEST"}}
			for recordCount := 0; limit == 0 || recordCount < limit; {
				request.Limit = min(cmp.Or(limit, recordCount+pageLimit)-recordCount, pageLimit)
				page, err := connection.ListAuditRecords(command.Context(), request)
				if err != nil {
					return err
				}
				for _, record := range page.Records {
					if !flags.isJSON {
						rows = append(rows, tabulateAuditRecord(&record))
					} else if err := json.NewEncoder(command.OutOrStdout()).Encode(record); err != nil {
						return err
					}
				}
				if recordCount, request.End = recordCount+len(page.Records), page.NextEnd; request.End.IsZero() {
					break
				}
			}
			if !flags.isJSON {
				textform.PrintTable(command.OutOrStdout(), rows)
			}
			if !request.End.IsZero() {
				command.PrintErrf("There are more records than --limit=%d.\n", limit)
			}
			return nil
		}),
	}
	set := command.Flags()
	set.Var(&timeFlag{target: &request.Start}, "start", "earliest time, such as -24h")
	set.Var(&timeFlag{target: &request.End}, "end", "exclusive latest time")
	set.StringVar(&request.Principal, "principal", "", "name or subject of a user or an API key")
	set.StringVar(&request.Route, "route", "", "text in the route, such as export")
	set.StringVar(&request.Search, "search", "", "text in the URL, the body or the error")
	set.IntVar(&request.MinStatus, "min-status", 0, "lowest HTTP status; 400 selects refusals and failures")
	set.StringVar(&minSize, "min-size", "0", "smallest response, such as 10MB")
	set.IntVar(&limit, "limit", 100, "number of records; 0 is unlimited")
	return command
}

func tabulateAuditRecord(record *client.AuditRecord) []string {
	status := record.Outcome
	if status == client.AuditCompleted {
		status = strconv.FormatInt(record.Status, 10)
	}
	method, path, _ := strings.Cut(record.Route, " ")
	if record.OmittedCount > 0 {
		path = fmt.Sprint(record.OmittedCount, " records:")
	}
	request := strings.Join(strings.Fields(strings.Join([]string{method, cmp.Or(record.URL, path), record.Body, record.Error}, " ")), " ")
	return []string{
		textform.FormatTime(record.Time), cmp.Or(record.Principal, record.Subject, record.RemoteAddress), record.Tenant, status,
		formatBytes(record.ResponseBytes), fmt.Sprintf("%.160s", request),
	}
}
