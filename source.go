// Package forktree holds the SDK's source, so that the program can write it
// into a new project. It is at the top because an embed cannot reach upwards.
package forktree

import "embed"

// SDK holds package sdk, and all that it imports beyond the standard library. Its
// package postgres also needs pgx.
//
//go:embed sdk internal/abi
var SDK embed.FS
