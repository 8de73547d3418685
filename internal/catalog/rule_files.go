package catalog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// RuleStateTenantPrefix starts the internal tenants that hold the evaluations of rule groups.
	RuleStateTenantPrefix = "\x00rules/"
	// ruleStateRetention is short because only the last evaluation of a group is ever read.
	ruleStateRetention = 72 * time.Hour

	maxTenantRuleBytes  = 1 << 20
	maxClusterRuleBytes = 8 << 20
)

// RuleFile is a file of recording and alerting rules. As a command, it replaces the file of its tenant and name, or
// deletes that file if Content is empty.
type RuleFile struct {
	Tenant, Name string
	Language     string `cbor:",omitempty"`
	Content      []byte `cbor:",omitempty"` // One zstd frame.
	UpdatedAt    int64  // Unix nanoseconds.
	// GroupCreationSeconds has, for each group of Content, the Unix time of the first version of the file with that
	// group, or zero if that is unknown. It is empty before model.Version060.
	GroupCreationSeconds []int64 `cbor:",omitempty"`
	// CopyingSignals has the signals for which Content has a rule of rulefile.ListCopyingRules. ReplacedCopyingSignals,
	// which only a command has, is that of the replaced file, because one from before model.Version070 has neither.
	CopyingSignals, ReplacedCopyingSignals []model.Signal `cbor:",omitempty"`
}

func hasGroupCreationTimes(file RuleFile) bool { return len(file.GroupCreationSeconds) > 0 }

func (f *RuleFile) getSizeBytes() int {
	const overheadBytes = 64
	return overheadBytes + len(f.Tenant) + len(f.Name) + len(f.Content)
}

func (s *scalars) findRuleFile(file RuleFile) (index int, exists bool) {
	return slices.BinarySearchFunc(s.RuleFiles, file, func(a, b RuleFile) int {
		return cmp.Or(strings.Compare(a.Tenant, b.Tenant), strings.Compare(a.Name, b.Name))
	})
}

func (c *contents) setRuleFile(file *RuleFile) error {
	files := slices.Clone(c.RuleFiles)
	index, exists := c.findRuleFile(*file)
	if exists {
		files = slices.Delete(files, index, index+1)
	}
	if len(file.Content) == 0 && !exists {
		return model.Errorf(model.CodeNotFound, "rule file name=%.200q does not exist", file.Name)
	}
	if len(file.Content) > 0 {
		files = slices.Insert(files, index, *file)
		files[index].ReplacedCopyingSignals = nil
		if err := checkRuleBytes(files, file.Tenant); err != nil {
			return err
		}
	}
	if exists {
		c.recordRuleRemoval(&c.RuleFiles[index], file)
	}
	c.RuleFiles = files
	return nil
}

func checkRuleBytes(files []RuleFile, tenant string) error {
	var tenantBytes, clusterBytes int
	for _, file := range files {
		if clusterBytes += file.getSizeBytes(); file.Tenant == tenant {
			tenantBytes += file.getSizeBytes()
		}
	}
	if tenantBytes > maxTenantRuleBytes {
		return model.Errorf(model.CodeTooLarge,
			"the tenant's rule files would have compressed_bytes=%d, above limit_bytes=%d", tenantBytes, maxTenantRuleBytes)
	}
	if clusterBytes > maxClusterRuleBytes {
		return model.Errorf(model.CodeTooLarge,
			"the compressed rule files of all tenants would exceed limit_bytes=%d", maxClusterRuleBytes)
	}
	return nil
}

// importRuleFiles keeps a file that this cluster already has, because that is newer than the backup.
func (c *contents) importRuleFiles(files []RuleFile) {
	c.RuleFiles = slices.Clone(c.RuleFiles)
	for _, file := range files {
		if index, exists := c.findRuleFile(file); !exists {
			c.RuleFiles = slices.Insert(c.RuleFiles, index, file)
		} else {
			c.recordRuleRemoval(&file, &c.RuleFiles[index])
		}
	}
}

// ListRuleFiles returns the files of all tenants, sorted by tenant and name. The result is immutable.
func (s *State) ListRuleFiles() []RuleFile { return s.getScalars().RuleFiles }
