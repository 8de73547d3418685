package model

// ClusterVersion numbers a set of RPC messages, catalog commands, stored formats and query rules. The catalog
// replicates the version that a cluster uses, and each epoch records the version at its seal. Code that differs from
// the previous release runs only if that version is at least its own. See CONTRIBUTING.md.
type ClusterVersion uint32

// The versions of releases 0.3.0 to 0.7.0. Earlier releases have lower values.
const (
	Version030 ClusterVersion = 3
	Version040 ClusterVersion = 4
	Version050 ClusterVersion = 5
	Version060 ClusterVersion = 6
	Version070 ClusterVersion = 7
)

// The range of versions at which this build can run.
const (
	MinClusterVersion = Version060
	MaxClusterVersion = Version070 + versionLead
)

// CheckSupported returns an error if v is above MaxClusterVersion.
func (v ClusterVersion) CheckSupported() error {
	if v > MaxClusterVersion {
		return Errorf(CodeInvalidArgument,
			"the upgrade to cluster_version=%d was finalized, and this release supports "+
				"max_version=%d; start the newer release", v, MaxClusterVersion)
	}
	return nil
}
