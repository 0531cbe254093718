package reads

import (
	"net/http"
	"slices"
	"strconv"
)

// An Outcome is how one call has ended. Its words are the node's own, since a host's may hold secrets.
//
// An outage is a failure whatever the program expects. Any other fault is an oddity, which a start may meet
// every time, as it does a 404 for a file that is optional.
type Outcome struct {
	fault  string
	outage bool
}

// The outcomes that every protocol has.
var (
	Answered     = Outcome{}
	Unreached    = Outcome{"it could not be reached", true}
	Cut          = Outcome{"the call was cut off", true}
	LookupFailed = Outcome{"its name could not be looked up", true}
	NoSuchName   = Outcome{fault: "its name was not found"}
	Unanswered   = Outcome{fault: "no whole answer came"}
)

// Failed is false only for a call that got what it asked for.
func (o Outcome) Failed() bool { return o != Answered }

// Outage reports a failure that no program expects.
func (o Outcome) Outage() bool { return o.outage }

// OfStatus judges an answer in HTTP.
func OfStatus(status int) Outcome {
	// A start that makes something finds it there the next time.
	alreadyThere := status == http.StatusNotModified || status == http.StatusConflict || status == http.StatusPreconditionFailed
	if status < http.StatusMultipleChoices || alreadyThere {
		return Answered
	}
	outage := status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
	return Outcome{"status " + strconv.Itoa(status), outage}
}

// OfSQLState judges an error from PostgreSQL.
func OfSQLState(code string) Outcome {
	// A row, column, object, function, database, schema or table that an earlier start has made.
	if slices.Contains([]string{"23505", "42701", "42710", "42723", "42P04", "42P06", "42P07"}, code) {
		return Answered
	}
	// Connections, logins, deadlocks, resources, cancellations, and the server's own failures. 55P03 is a lock's timeout.
	outage := code == "55P03" || len(code) > 2 && slices.Contains([]string{"08", "28", "40", "53", "57", "58", "XX"}, code[:2])
	return Outcome{"SQLSTATE " + code, outage}
}

func ofMySQLError(code int) Outcome {
	// A database, key, table, column, index, row, routine, trigger or constraint that an earlier start has made.
	if slices.Contains([]int{1007, 1022, 1050, 1060, 1061, 1062, 1304, 1359, 1826}, code) {
		return Answered
	}
	// Connections, logins, shutdowns, locks, resources, cancellations and timeouts.
	outage := slices.Contains([]int{1040, 1045, 1053, 1129, 1203, 1205, 1213, 1226, 1317, 1927, 1969, 3024}, code)
	return Outcome{"MySQL's error " + strconv.Itoa(code), outage}
}

func ofGRPCStatus(code int) Outcome {
	const alreadyExists = 6
	if code == 0 || code == alreadyExists {
		return Answered
	}
	// Those that gRPC's gateways turn into HTTP's 429 or 5xx, but for "unimplemented".
	return Outcome{"gRPC's status " + strconv.Itoa(code), slices.Contains([]int{2, 4, 8, 13, 14, 15}, code)}
}
