package main

import (
	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

var life = sdk.Identity

func init() {
	sdk.Handle(newShop(postgres.Open("orders")))
	sdk.OnFlush(flushAudit)
}

func main() {}
