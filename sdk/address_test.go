package sdk

import (
	"testing"

	"github.com/forktree/forktree/internal/abi"
)

func TestAddressLeavesOutOnlyValues(t *testing.T) {
	const url = "http://10.0.0.1/shows/17?at=1&by=ann"
	for other, same := range map[string]bool{
		"http://10.0.0.1/shows/18?by=bob&at=2":     true,
		"http://10.0.0.1/shows/17?at=1&by=ann&123": true,
		"http://10.0.0.2/shows/17?at=1&by=ann":     false,
		"http://10.0.0.1/sales/17?at=1&by=ann":     false,
		"http://10.0.0.1/shows/17?at=1":            false,
	} {
		if got := addressOf(abi.Request{URI: url}) == addressOf(abi.Request{URI: other}); got != same {
			t.Errorf("%s has the same address: %v", other, got)
		}
	}
}

func TestStatementLeavesOutItsValues(t *testing.T) {
	for messages, want := range map[string]string{
		"":                                "",
		"Q....SELECT f('a')\x00":          "SELECT f(",
		"P....\x00SELECT $1\x00values":    "SELECT $1",
		"B....\x00stmtcache_12\x00values": "stmtcache_12",
	} {
		if got := statementOf([]byte(messages)); got != want {
			t.Errorf("%q: got %q", messages, got)
		}
	}
}

func TestAnswersThatChangedRows(t *testing.T) {
	const complete = "C\x00\x00\x00."
	for answer, want := range map[string]bool{
		complete:                   false,
		complete + "SELECT 1\x00":  false,
		complete + "UPDATE 0\x00":  false,
		complete + "UPDATE 10\x00": true,
		complete + "BEGIN\x00" + complete + "INSERT 0 1\x00": true,
	} {
		if got := changedRows([]byte(answer)); got != want {
			t.Errorf("%q: got %v", answer, got)
		}
	}
}
