package main

import "regexp"

// usualCores is what a test gets unless needs lists it. Its subtests run so many at once.
const usualCores = 2

// needs lists the tests that get more, by package and name. The first match counts.
var needs = []struct {
	tests *regexp.Regexp
	cores int
}{
	// These count the buyers that are lost, or the bytes that a copy takes, which depends on the nodes having processors.
	{regexp.MustCompile(`^test/faults TestShortSoak`), 6},
	{regexp.MustCompile(`^test/(bots|netns) `), 4},
	{regexp.MustCompile(`^internal/lab/(bench|fleet) `), 4},
	// Six servers warm up at once, and Tomcat must compile a page within the timeout of a request.
	{regexp.MustCompile(`^test/images TestUnmodifiedServersAreCloned`), 4},
	// Each of these runs a Kubernetes of three machines.
	{regexp.MustCompile(`^test/kube Test(ChartClones|Rolling|Restricted)`), 4},
	// These share their seeds among all the cores that they have.
	{regexp.MustCompile(`^internal/lab/sim Test(RandomFaultSchedules|HeldTotalsSurvive|MinimumHoldsWh)`), 8},
}

func coresFor(t test) int {
	for _, need := range needs {
		if need.tests.MatchString(t.String()) {
			return need.cores
		}
	}
	return usualCores
}
