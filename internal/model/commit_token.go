package model

import (
	"fmt"
	"strings"
)

const commitTokenFormat = "c1-%d-%d"

// FormatCommitToken returns the X-Commit-Token of the batch at position.
func FormatCommitToken(position LogPosition) string {
	return fmt.Sprintf(commitTokenFormat, position.Shard, position.Index)
}

// ParseCommitToken is the inverse of FormatCommitToken.
func ParseCommitToken(token string) (LogPosition, error) {
	var position LogPosition
	token = strings.TrimSpace(token)
	if _, err := fmt.Sscanf(token, commitTokenFormat, &position.Shard, &position.Index); err != nil || FormatCommitToken(position) != token {
		return LogPosition{}, Errorf(CodeInvalidArgument, "commit token=%.80q is not an X-Commit-Token value", token)
	}
	return position, nil
}
