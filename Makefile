# Building needs only Go and a C compiler. Tests skip what else they lack; .ci/run lists it.

BUF      := github.com/bufbuild/buf/cmd/buf@v1.75.0
LINTER   := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.16.0
SCENARIO ?= scenarios/onsale-16.yaml

# For the program in internal/testkit/suite, such as -race, -v or -run REGEXP.
TEST_FLAGS ?=

.PHONY: build dist packages test test-long lint lint-new demo bench generate generate-agents clean

build:
	go build -o bin/ ./cmd/...

# The image takes CRIU, curl, jq and IMAGE_PACKAGES from this machine's Debian packages. `make packages` needs none.
dist: packages
	deploy/package/image.sh bin/forktree dist $(IMAGE_PACKAGES)

packages:
	go build -trimpath -o bin/ ./cmd/forktree
	rm -rf dist
	deploy/package/build.sh bin/forktree dist

# The packages that run many clusters or servers, which take most of the time.
LONG := /test/(access|affinity|bots|calls|conformance|e2e|exchanges|faults|images|install|kube|netns|ops|process|rehearse|room|servers|starts|upgrade|watch|web)$$
LONG := $(LONG)|/plan/room$$|/lab/(bench|fleet|sim)$$|/runtime/(process|wasm)$$
SUITE = go run ./internal/testkit/suite $(TEST_FLAGS)

test: lint
	cd rivals/knative && go test ./...
	$(SUITE) $$(go list ./... | grep -Ev '$(LONG)')

test-long:
	$(SUITE) $$(go list ./... | grep -E '$(LONG)')

lint:
	@unformatted=$$($$(go env GOROOT)/bin/gofmt -l .) && test -z "$$unformatted" || \
		{ echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet ./...
	GOOS=wasip1 GOARCH=wasm go vet ./sdk/...

# Runs staticcheck; see .golangci.yaml.
lint-new:
	go run $(LINTER) run ./...

demo: build
	bin/forktree-lab demo

bench: build
	bin/forktree-lab bench $(SCENARIO)

# Remakes internal/control/api/apiv1 from the .proto files. buf stays out of go.mod.
generate:
	cd internal/control/api && go run $(BUF) lint && go run $(BUF) generate

# Remakes the agents that renew a cloned server's random numbers. They are kept built, since they need more compilers.
generate-agents:
	internal/runtime/process/reseed/agents/build.sh

clean:
	rm -rf bin dist out
