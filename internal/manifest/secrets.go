package manifest

import (
	"fmt"
	"regexp"
	"slices"
)

const (
	defaultDatabaseConnections = 4
	maxDatabaseConnections     = 1000
)

var secretPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_.-]{0,62}$`)

// CheckSecretName says why a secret cannot have that name.
func CheckSecretName(name string) error {
	if !secretPattern.MatchString(name) {
		return fmt.Errorf("%q cannot name a secret; use up to 63 letters, digits, hyphens, underscores and dots, starting with a letter", name)
	}
	return nil
}

// SecretsUsed lists the secrets that the function reads, or its node reads for it.
func (f Function) SecretsUsed() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Secrets, f.Databases))))
}

func (f Function) validateSecrets(require func(ok bool, key, advice string, args ...any)) {
	for _, name := range f.Secrets {
		err := CheckSecretName(name)
		require(err == nil, "secrets", "%v", err)
	}
	for _, name := range f.Databases {
		err := CheckSecretName(name)
		require(err == nil, "databases", "%v", err)
	}
	unset := f.DatabaseConnections == 0 && len(f.Databases) == 0
	require(unset || f.DatabaseConnections >= 1 && f.DatabaseConnections <= maxDatabaseConnections,
		"database_connections", "must be from 1 to %d", maxDatabaseConnections)
}
