package model

import (
	"fmt"
	"strconv"
	"strings"
)

// FormatCommitToken returns the X-Commit-Token of the batch at position.
func FormatCommitToken(position LogPosition) string {
	token := strconv.AppendUint(append(make([]byte, 0, 40), "c1-"...), uint64(position.Shard), 10)
	return string(strconv.AppendUint(append(token, '-'), position.Index, 10))
}

// ParseCommitToken is the inverse of FormatCommitToken.
func ParseCommitToken(token string) (LogPosition, error) {
	var position LogPosition
	token = strings.TrimSpace(token)
	_, err := fmt.Sscanf(token, "c1-%d-%d", &position.Shard, &position.Index)
	if err != nil || FormatCommitToken(position) != token {
		return LogPosition{}, Errorf(CodeInvalidArgument, "commit token=%.80q is not an X-Commit-Token value", token)
	}
	return position, nil
}
