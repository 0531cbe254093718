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

// SecretsUsed lists the secrets that the function reads, or its node reads for it.
func (f Function) SecretsUsed() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Secrets, f.Databases))))
}

func (f Function) validateSecrets(require func(ok bool, key, advice string, args ...any)) {
	for _, name := range f.Secrets {
		err := checkSecretName(name)
		require(err == nil, "secrets", "%v", err)
	}
	for _, name := range f.Databases {
		err := checkSecretName(name)
		require(err == nil, "databases", "%v", err)
	}
	unset := f.DatabaseConnections == 0 && len(f.Databases) == 0
	require(unset || f.DatabaseConnections >= 1 && f.DatabaseConnections <= maxDatabaseConnections,
		"database_connections", "must be from 1 to %d", maxDatabaseConnections)
}
