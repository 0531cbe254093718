//go:build !wasip1

package sdk

import (
	"fmt"
	"os"
)

func secret(name string) (string, error) {
	value, ok := os.LookupEnv(name)
	if !ok {
		return "", fmt.Errorf("outside forktree a secret is an environment variable; set %s", name)
	}
	return value, nil
}
