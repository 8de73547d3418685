package ruler

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/wire"
)

const maxTenantGroupCount, maxTenantRuleCount = 5_000, 20_000

var fileNamePattern = regexp.MustCompile(`^[\pL\pN_][\pL\pM\pN_ .@+-]{0,199}$`)

// parsedFile is a rule file of the catalog with its groups.
type parsedFile struct {
	catalog.RuleFile
	groups []*rulefile.Group
	err    error // Why it has no groups, as when another release has stored it.
}

func (f *parsedFile) describe() client.RuleFile {
	result := client.RuleFile{
		Name: f.Name, Language: f.Language, UpdatedAt: model.Time(f.UpdatedAt).UTC(), GroupCount: len(f.groups),
	}
	for _, current := range f.groups {
		result.RuleCount += len(current.Rules)
	}
	return result
}

// ruleSetCache has the ruleSet of each tenant for one version of the catalog's rule files.
type ruleSetCache struct {
	mutex sync.Mutex
	files []catalog.RuleFile
	sets  map[string]*ruleSet
}

func isSameFile(a, b catalog.RuleFile) bool {
	return a.Tenant == b.Tenant && a.Name == b.Name && a.UpdatedAt == b.UpdatedAt
}

// getRuleSets returns the immutable rules of each tenant that has had any. It parses only the changed files.
func (s *Service) getRuleSets() map[string]*ruleSet {
	c := &s.ruleSets
	c.mutex.Lock()
	defer c.mutex.Unlock()
	files := s.options.Control.State().ListRuleFiles()
	if slices.EqualFunc(files, c.files, isSameFile) {
		return c.sets
	}
	filesByTenant := map[string][]*parsedFile{}
	for tenant := range c.sets {
		filesByTenant[tenant] = nil
	}
	for _, file := range files {
		parsed := c.sets[file.Tenant].findFile(file.Name)
		if parsed == nil || parsed.err != nil || !isSameFile(parsed.RuleFile, file) {
			if parsed = s.parseFile(file); parsed.err != nil {
				s.options.Logger.Error("a stored rule file is invalid", "tenant", file.Tenant, "error", parsed.err)
			}
		}
		filesByTenant[file.Tenant] = append(filesByTenant[file.Tenant], parsed)
	}
	sets := map[string]*ruleSet{}
	for tenant, tenantFiles := range filesByTenant {
		if sets[tenant] = c.sets[tenant]; sets[tenant] == nil || !slices.Equal(sets[tenant].files, tenantFiles) {
			sets[tenant] = s.buildStoredRuleSet(tenantFiles)
		}
	}
	c.files, c.sets = files, sets
	return sets
}

// getRuleSet returns the same pointer until the rules of tenant change.
func (s *Service) getRuleSet(tenant string) *ruleSet {
	return cmp.Or(s.getRuleSets()[tenant], emptyRuleSet)
}

// buildStoredRuleSet is newRuleSet, but a panic, which would recur on every node and after every restart, makes all of
// files invalid. Their groups then keep their alerts.
func (s *Service) buildStoredRuleSet(files []*parsedFile) (set *ruleSet) {
	var err error
	defer func() {
		if err != nil {
			set = &ruleSet{}
			for _, file := range files {
				set.files = append(set.files, &parsedFile{RuleFile: file.RuleFile, err: err})
			}
		}
	}()
	defer admission.RecoverPanic(&err)
	return newRuleSet(files, s.options.Config.EvaluationInterval)
}

func (s *Service) parseFile(file catalog.RuleFile) (parsed *parsedFile) {
	parsed = &parsedFile{RuleFile: file}
	defer admission.RecoverPanic(&parsed.err)
	var content []byte
	if content, parsed.err = wire.Decompress(file.Content); parsed.err == nil {
		parsed.groups, parsed.err = rulefile.Parse(file.Name, content, file.Language, s.options.PromQL.GetParser())
	}
	return parsed
}

// readRuleSet returns the rules of tenant, with every change that was acknowledged before the call.
func (s *Service) readRuleSet(ctx context.Context, tenant string) (*ruleSet, error) {
	_, err := s.options.Control.ResolveSnapshot(ctx, tenant, "")
	return s.getRuleSet(tenant), err
}

// PutFile validates content and makes it the rule file name of tenant.
func (s *Service) PutFile(ctx context.Context, tenant, name, language string, content []byte) (client.RuleFile, error) {
	if !fileNamePattern.MatchString(name) {
		return client.RuleFile{}, model.Errorf(model.CodeInvalidArgument,
			"rule file name=%.200q must be 1 to 200 letters, digits, spaces or characters of _.@+-", name)
	}
	var parsed *parsedFile
	set, err := s.readRuleSet(ctx, tenant)
	if err == nil {
		const parsedBytesPerByte = 40 // YAML nodes and syntax trees.
		err = admission.UseMemory(ctx, parsedBytesPerByte*int64(len(content)), func(context.Context) error {
			parsed = s.parseFile(catalog.RuleFile{
				Tenant: tenant, Name: name, Language: language, Content: zstd.EncodeTo(nil, content), UpdatedAt: s.getTime().UnixNano(),
			})
			return parsed.err
		})
	}
	if err != nil {
		return client.RuleFile{}, err
	}
	total := parsed.describe()
	for _, file := range set.files {
		if other := file.describe(); other.Name != name {
			total.GroupCount, total.RuleCount = total.GroupCount+other.GroupCount, total.RuleCount+other.RuleCount
		}
	}
	if total.GroupCount > maxTenantGroupCount || total.RuleCount > maxTenantRuleCount {
		return client.RuleFile{}, model.Errorf(model.CodeTooLarge,
			"the tenant would have group_count=%d and rule_count=%d; the limits are %d and %d",
			total.GroupCount, total.RuleCount, maxTenantGroupCount, maxTenantRuleCount)
	}
	parsed.GroupCreationSeconds = set.listCreationSeconds(parsed)
	parsed.CopyingSignals = s.listCopyingSignals(parsed)
	parsed.ReplacedCopyingSignals = s.listCopyingSignals(set.findFile(name))
	return parsed.describe(), s.options.Control.SetRuleFile(ctx, parsed.RuleFile)
}

// DeleteFile deletes the rule file name of tenant.
func (s *Service) DeleteFile(ctx context.Context, tenant, name string) error {
	set, err := s.readRuleSet(ctx, tenant)
	if err != nil {
		return err
	}
	return s.options.Control.SetRuleFile(ctx, catalog.RuleFile{
		Tenant: tenant, Name: name, ReplacedCopyingSignals: s.listCopyingSignals(set.findFile(name)),
	})
}

// listCopyingSignals returns catalog.RuleFile.CopyingSignals for file, which can be nil.
func (s *Service) listCopyingSignals(file *parsedFile) (signals []model.Signal) {
	if file == nil || s.options.Control.State().GetClusterVersion() < model.Version070 {
		return nil
	}
	for _, signal := range model.Signals {
		if len(rulefile.ListCopyingRules(file.groups, signal)) > 0 {
			signals = append(signals, signal)
		}
	}
	return signals
}

// GetFile returns the content of the rule file name of tenant.
func (s *Service) GetFile(ctx context.Context, tenant, name string) ([]byte, error) {
	set, err := s.readRuleSet(ctx, tenant)
	if err != nil {
		return nil, err
	}
	if file := set.findFile(name); file != nil {
		return wire.Decompress(file.Content)
	}
	return nil, model.Errorf(model.CodeNotFound, "rule file name=%.200q does not exist", name)
}

// ListFiles returns the rule files of tenant by name.
func (s *Service) ListFiles(ctx context.Context, tenant string) ([]client.RuleFile, error) {
	set, err := s.readRuleSet(ctx, tenant)
	files := make([]client.RuleFile, len(set.files))
	for index, file := range set.files {
		files[index] = file.describe()
	}
	return files, err
}
