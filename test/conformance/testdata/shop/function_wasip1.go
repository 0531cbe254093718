package main

import (
	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

var instance = sdk.Identity

//go:wasmimport forktree retire
func retire()

func init() {
	sdk.Handle(newShop(postgres.Open("orders")))
	sdk.OnFlush(flushAudit)
}

func main() {}
