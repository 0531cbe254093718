package sdk

import "github.com/forktree/forktree/sdk/internal/host"

func secret(name string) (string, error) { return host.Secret(name) }
