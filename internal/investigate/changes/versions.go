package changes

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/semconv"
)

// AddVersions appends to logged those of versions, each the start of a version of one service, that none of its releases
// describes.
func AddVersions(logged, versions []Change) []Change {
	releasesByService, versionsByService := map[string][]*Change{}, map[string][]*Change{}
	for index := range logged {
		for _, service := range logged[index].Services {
			releasesByService[service] = append(releasesByService[service], &logged[index])
		}
	}
	for index := range versions {
		service := versions[index].Services[0]
		versionsByService[service] = append(versionsByService[service], &versions[index])
	}
	for _, version := range versions {
		service := version.Services[0]
		if !slices.ContainsFunc(releasesByService[service], func(release *Change) bool {
			return release.describesVersion(&version, versionsByService[service])
		}) {
			logged = append(logged, version)
		}
	}
	return logged
}

// describesVersion reports whether c is the release that starts version, one of the versions of a service. A record also
// names the version that it replaces, so no other version can start between the two, nor soon after a late record.
func (c *Change) describesVersion(version *Change, versions []*Change) bool {
	isNear := c.Times.Start < version.Times.End+maxIdentifierGap && version.Times.Start < c.Times.End+maxIdentifierGap
	if !isNear || c.Kind != semconv.ChangeRelease || !c.MentionsVersion(version.ID) {
		return false
	}
	isLate, endNanos := version.Times.End <= c.Times.Start, c.Times.End+maxIdentifierGap
	if slices.ContainsFunc(c.Recordings, func(r Recording) bool { return isSameVersion(r.ID, version.ID) }) {
		endNanos = c.Times.Start
	}
	return !slices.ContainsFunc(versions, func(other *Change) bool {
		if isLate {
			return version.Times.Start < other.Times.Start && other.Times.Start < endNanos
		}
		return c.Times.Start < other.Times.End && other.Times.Start < version.Times.Start && c.MentionsVersion(other.ID)
	})
}

// MentionsVersion reports whether version is the ID of c, or a word of its records.
func (c *Change) MentionsVersion(version string) bool {
	return slices.ContainsFunc(append(listTokens(c.GetText()), c.ID), func(token string) bool {
		return isSameVersion(token, version)
	})
}

func isSameVersion(first, second string) bool {
	return strings.TrimPrefix(first, "v") == strings.TrimPrefix(second, "v")
}

// MergeLists adds the changes of another search to known. Each search can have seen only some services of a change.
func MergeLists(known, added []Change) []Change {
	knownCount := len(known)
	for _, change := range added {
		index := slices.IndexFunc(known[:knownCount], func(other Change) bool {
			gapNanos := max(other.Times.Start-change.Times.Start, change.Times.Start-other.Times.Start)
			isSame := other.ID == change.ID && other.Kind == change.Kind
			return isSame && change.ID != "" && gapNanos <= maxKindGap ||
				gapNanos == 0 && other.Records[0].Text == change.Records[0].Text && (isSame || change.Recordings == nil)
		})
		if index < 0 {
			known = append(known, change)
		} else if merged := &known[index]; merged.IsUntargeted && !change.IsUntargeted {
			*merged = change
		} else if !change.IsUntargeted {
			merged.Services = sortDistinct(append(merged.Services, change.Services...))
			merged.Hosts = sortDistinct(append(merged.Hosts, change.Hosts...))
		}
	}
	return known
}
