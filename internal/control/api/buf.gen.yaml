# `make generate` runs this. The plugins' versions follow the product's go.mod.
version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: .
    opt: module=github.com/forktree/forktree/internal/control/api
  - local: [go, run, connectrpc.com/connect/cmd/protoc-gen-connect-go]
    out: .
    opt: [module=github.com/forktree/forktree/internal/control/api, simple, package_suffix]
