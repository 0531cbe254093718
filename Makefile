# Building needs only Go and a C compiler. Tests skip what else they lack; .ci/run lists it.

BUF      := github.com/bufbuild/buf/cmd/buf@v1.75.0
LINTER   := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.16.0
SCENARIO ?= scenarios/onsale-16.yaml

# Many tests start whole clusters, so packages get at least four cores each.
TEST_PACKAGES_AT_ONCE ?= $(shell n=$$(($$(nproc) / 4)); echo $$((n < 1 ? 1 : n > 3 ? 3 : n)))
TEST_FLAGS ?=
# The race detector clears its records of a buffer in place, up to 64 MiB. Mapping them afresh interrupts every core for
# each page, which stalls a test for minutes on a virtual machine whose host is busy.
export GORACE ?= clear_shadow_mmap_threshold=67108864

.PHONY: build dist test test-long lint lint-new demo bench generate generate-agents clean

build:
	go build -o bin/ ./cmd/...

dist:
	go build -trimpath -o bin/ ./cmd/forktree
	rm -rf dist
	deploy/package/build.sh bin/forktree dist

# The packages that run many clusters or servers, which take most of the time.
LONG := /test/(access|bots|calls|conformance|e2e|exchanges|faults|images|install|netns|ops|process|rehearse|servers|starts|upgrade|watch|web)$$
LONG := $(LONG)|/lab/(bench|fleet|sim)$$|/runtime/(process|wasm)$$
# Of those, these take every core that there is, so they run before the fault tests, which count lost requests.
HUNGRY := /lab/(bench|fleet|sim)$$|/runtime/(process|wasm)$$
# These count the buyers that an attack costs and the bytes that a copy takes. Both
# depend on the nodes having processors, so they run when the others have ended.
APART := /test/(bots|netns)$$
# The timeout is a whole package's, and only there to end a hang.
GO_TEST = go test -p $(TEST_PACKAGES_AT_ONCE) -timeout 80m $(TEST_FLAGS)

test: lint
	$(GO_TEST) $$(go list ./... | grep -Ev '$(LONG)')
	cd rivals/knative && go test ./...

# In each step, the packages that take longest start first.
# A step that fails does not hide the next.
test-long:
	failed=0; \
	$(GO_TEST) $$(go list ./... | grep -E '$(HUNGRY)' | sort -r) || failed=1; \
	$(GO_TEST) ./test/faults $$(go list ./... | grep -E '$(LONG)' | grep -Ev '$(HUNGRY)|$(APART)|/test/faults$$') || failed=1; \
	$(GO_TEST) $$(go list ./... | grep -E '$(APART)') || failed=1; \
	exit $$failed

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
