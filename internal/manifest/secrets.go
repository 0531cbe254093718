package manifest

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	defaultDatabaseConnections = 4
	maxDatabaseConnections     = 1000
)

var secretPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_.-]{0,62}$`)

func checkSecretName(name string) error {
	if !secretPattern.MatchString(name) {
		return fmt.Errorf("%q cannot name a secret; use up to 63 letters, digits, hyphens, underscores and dots, starting with a letter", name)
	}
	return nil
}

// MaxSecretBytes holds a private key with its chain of certificates.
const MaxSecretBytes = 16 << 10

// CheckSecret says why a secret cannot be set, without quoting its value.
func CheckSecret(name string, value []byte) error {
	if len(value) == 0 || len(value) > MaxSecretBytes {
		return fmt.Errorf("a secret's value must be from 1 to %d bytes long", MaxSecretBytes)
	}
	return checkSecretName(name)
}

// HeldSecrets marks a snapshot that has secrets in it. The node that takes the snapshot
// fills it in, whatever the client has sent.
type HeldSecrets struct {
	Node  string               `json:"node"`
	SetAt map[string]time.Time `json:"set_at"` // by name. It tells values apart, as a version would not after a delete
	// Replaced names those whose values here may have been revoked: another revision has started on a newer one,
	// or this revision was given traffic after the change. The catalog fills it in.
	Replaced []string `json:"replaced,omitempty"`
	// Untried names those of Replaced whose values here are still valid, since a revision with traffic has yet to start on a newer one.
	Untried []string `json:"untried,omitempty"`
	// Strict says that any deletion stops new instances. Formats before 4 let them start after one, and left no mark of it.
	Strict bool `json:"strict,omitempty"`
}

// ReplacedBy returns a copy that notes the values that a newer start had in place of these. Either may be nil.
func (h *HeldSecrets) ReplacedBy(newer *HeldSecrets) *HeldSecrets {
	if h == nil || newer == nil {
		return h
	}
	var names []string
	for name, at := range newer.SetAt {
		if own, held := h.SetAt[name]; held && !at.Equal(own) && !slices.Contains(newer.Replaced, name) {
			names = append(names, name)
		}
	}
	return h.WithReplaced(names)
}

// WithReplaced returns a copy with more names in Replaced, and none of them in Untried. h may be nil.
func (h *HeldSecrets) WithReplaced(names []string) *HeldSecrets {
	if h == nil || len(names) == 0 {
		return h
	}
	all := slices.Concat(h.Replaced, names)
	slices.Sort(all)
	return &HeldSecrets{Node: h.Node, SetAt: h.SetAt, Strict: h.Strict, Replaced: slices.Compact(all), Untried: namesWithout(h.Untried, names)}
}

// WithoutUntried returns a copy in which those no longer count as replaced.
func (h *HeldSecrets) WithoutUntried() *HeldSecrets {
	return &HeldSecrets{Node: h.Node, SetAt: h.SetAt, Strict: h.Strict, Replaced: namesWithout(h.Replaced, h.Untried)}
}

func namesWithout(names, others []string) (left []string) {
	for _, name := range names {
		if !slices.Contains(others, name) {
			left = append(left, name)
		}
	}
	return left
}

// MayBeRevoked reports whether the secret's value here has been replaced for good.
func (h *HeldSecrets) MayBeRevoked(name string) bool {
	return slices.Contains(h.Replaced, name) && !slices.Contains(h.Untried, name)
}

// Needs reports whether no instance may start while the secret is not set.
func (h *HeldSecrets) Needs(name string) bool { return h.Strict || slices.Contains(h.Replaced, name) }

// TriesNewSecret reports whether the function's instances get a value with which nothing has started yet.
func (f Function) TriesNewSecret() bool { return f.Holds != nil && len(f.Holds.Untried) > 0 }

// HoldsReplacedSecret reports whether the function's snapshot has a value with which no instance may start.
func (f Function) HoldsReplacedSecret() bool { return f.Holds != nil && len(f.Holds.Replaced) > 0 }

// SecretsUsed lists the secrets that the function reads, or its node reads for it.
func (f Function) SecretsUsed() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Secrets, f.Databases, f.SecretsInSnapshot()))))
}

// SecretsInSnapshot lists the secrets that a server is given as it starts.
func (f Function) SecretsInSnapshot() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(f.StartSecrets), maps.Values(f.SecretEnv)))))
}

func (f Function) validateSecrets(require func(ok bool, key, advice string, args ...any)) {
	named := func(key string, names ...string) {
		for _, name := range names {
			err := checkSecretName(name)
			require(err == nil, key, "%v", err)
		}
	}
	named("secrets", f.Secrets...)
	named("databases", f.Databases...)
	named("start_secrets", f.StartSecrets...)
	for _, variable := range slices.Sorted(maps.Keys(f.SecretEnv)) {
		key := "secret_env." + variable
		_, plain := f.Env[variable]
		require(variable != "" && !strings.ContainsAny(variable, "=\x00"), key, "a name may not be empty, or hold '=' or a zero byte")
		require(!plain, key, "is also set under env; remove one")
		named(key, f.SecretEnv[variable])
	}
	unset := f.DatabaseConnections == 0 && len(f.Databases) == 0
	require(unset || f.DatabaseConnections >= 1 && f.DatabaseConnections <= maxDatabaseConnections,
		"database_connections", "must be from 1 to %d", maxDatabaseConnections)
}
