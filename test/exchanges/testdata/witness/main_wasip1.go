package main

import (
	"net/http"

	"github.com/forktree/forktree/sdk"
)

func init() { sdk.Handle(http.HandlerFunc(witness)) }

func main() {}
