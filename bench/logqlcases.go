package main

import (
	"fmt"
	"net/http"
	"net/url"
)

// listLogQLCases returns the requests of Grafana's log panels and Explore. The peers have no Loki API.
func (b *readCaseBuilder) listLogQLCases() []readCase {
	timeRange := fmt.Sprintf("start=%d&end=%d", b.start.UnixNano(), b.end.UnixNano())
	newCase := func(name, format string, arguments ...any) readCase {
		path := "/loki/api/v1/query_range?step=5s&limit=1000&" + timeRange +
			"&query=" + url.QueryEscape(fmt.Sprintf(format, arguments...))
		return readCase{name: "LogQL " + name, own: read{http.MethodGet, path, nil, countSeries}}
	}
	const all, volume = `{service_name=~".+"}`,
		`sum by (level, detected_level) (count_over_time(%s | drop __error__ [5s]))`
	one := fmt.Sprintf("{service_name=%q}", b.service)
	return []readCase{
		newCase("newest 1,000, one service", "%s |= ``", one),
		newCase("newest 1,000 errors, all services", all+` | detected_level="error"`),
		newCase("volume, one service", volume, one),
		newCase("volume, all services", volume, all),
		newCase("error rate, all services", `sum by (service_name) (rate(%s | detected_level="error" [1m]))`, all),
		newCase("rate of a substring, all services", `sum by (service_name) (rate(%s |= "cache" [1m]))`, all),
		newCase("quantile of a parsed field, one service",
			`quantile_over_time(0.99, %s | logfmt | unwrap elapsed_ms | __error__="" [1m]) by (host_name)`, one),
		{name: "LogQL label values", own: read{
			http.MethodGet, "/loki/api/v1/label/service_name/values?" + timeRange, nil, countElements,
		}},
	}
}
