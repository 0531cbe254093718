package testenv

// What tests and the program in internal/testkit/suite agree on.
const (
	// ProgramsVariable names the folder in which forktree and forktree-lab are already built.
	ProgramsVariable = "FORKTREE_TEST_PROGRAMS"
	// LogsFollow parts the cause of a failure from the logs that are shown after it.
	LogsFollow = "The nodes' logs follow."
)
