package sqltext

import "testing"

func TestLeavesState(t *testing.T) {
	for text, want := range map[string]bool{
		"SET search_path = shop":                             true,
		"-- name: Role :exec\n set\trole teller;":            true,
		"UPDATE t SET a = 1; SET ROLE teller":                true,
		"LISTEN prices":                                      true,
		"BEGIN":                                              true,
		"CREATE TEMPORARY TABLE t (a int)":                   true,
		"SELECT pg_try_advisory_lock($1)":                    true,
		"SELECT set_config('app.buyer', $1, FALSE)":          true,
		"SELECT set_config('app.buyer', $1, true)":           false,
		"SELECT pg_advisory_xact_lock(1)":                    false,
		"SET lock_timeout = 100; ALTER TABLE t ADD b int":    false,
		"BEGIN; UPDATE t SET a = 1; COMMIT;":                 false,
		"UPDATE t\nSET a = 1":                                false,
		"SELECT 'x; SET a = 1', settings FROM t OFFSET 1":    false,
		"SELECT 1 /* pg_advisory_lock(1) */":                 false,
		"CREATE TABLE templates (a int)":                     false,
		"DO $$ BEGIN PERFORM 1; SET ROLE teller; END $$":     false,
		"INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET": false,
	} {
		if LeavesState(text) != want {
			t.Errorf("%q: got %v", text, !want)
		}
	}
}

func TestReads(t *testing.T) {
	for text, want := range map[string]bool{
		"SELECT 1": true, "-- name: Prices :many\n\tselect * from prices": true, "/* app */ (SELECT 1)": true, "WITH a AS (SELECT updated FROM b) SELECT * FROM a": true,
		"WITH a AS (DELETE FROM b RETURNING *) SELECT * FROM a": false, "INSERT INTO a SELECT 1": false, "-- select": false, "": false,
	} {
		if Reads(text) != want {
			t.Errorf("%q reads: %v", text, !want)
		}
	}
}

func TestCallsFunction(t *testing.T) {
	for text, want := range map[string]bool{
		"SELECT sell($1)": true, `SELECT * FROM shop."Sell" (1)`: true, "SELECT max(nextval('a'))": true,
		"SELECT 1": false, "SELECT COUNT(*) FROM a WHERE b IN (1, (2)) AND c = (SELECT 1)": false,
	} {
		if CallsFunction(text) != want {
			t.Errorf("%q calls one: %v", text, !want)
		}
	}
}
