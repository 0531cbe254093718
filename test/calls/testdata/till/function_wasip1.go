package main

import (
	"context"
	"net/http"

	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

var db = postgres.Open("orders")

func init() {
	sdk.OnFlush(func(context.Context) { flush() })
	sdk.Handle(http.HandlerFunc(confirm))
}

func main() {}
