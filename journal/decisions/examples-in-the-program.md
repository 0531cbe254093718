# The examples travel in the program

**Problem.** After `go install`, `up` suggested `examples/checkout`, which was not there. `demo`, `bench`, `soak` and the tutorial's database needed the repository.

**Options.**
- Look in Go's module cache: not there for a packaged or copied program.
- Embed built modules: megabytes each, and `--extras` needs a build anyway.
- Embed the sources, under 0.5 MB beside the SDK that was already there (chosen). `forktree examples FOLDER` lays them out as the repository does, with its `go.mod`, so every documented command works there unchanged.
  A run that finds no source writes a temporary copy.

**What is left.** Go cannot embed another module, so `examples/seats-go` and Knative's decider still need the repository. The two Knative policies say so.
