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

		"SET lock_timeout = '1s'; SELECT pg_advisory_lock(7); RESET lock_timeout":      true,
		"DO $$ BEGIN PERFORM pg_advisory_lock(7); END $$":                              true,
		"DO $job$ BEGIN PERFORM pg_advisory_lock(7); END $job$":                        true,
		"SELECT * INTO TEMP stock FROM public.stock":                                   true,
		"CREATE TABLE IF NOT EXISTS pg_temp.stock (sold int)":                          true,
		"CREATE OR REPLACE TEMP VIEW v AS SELECT 1":                                    true,
		"DECLARE c CURSOR WITH HOLD FOR SELECT 1":                                      true,
		"SELECT set_config('app.t', lower($1), 'f')":                                   true,
		`SELECT E'it\'s'; SET ROLE teller -- '`:                                        true,
		"SELECT pg_advisory_lock(7); UPDATE t SET a = 1; SELECT pg_advisory_unlock(7)": false,
		"CREATE FUNCTION f() RETURNS void AS $f$ SELECT pg_advisory_lock(7) $f$":       false,
		"SELECT set_config('a.b', '1', true), coalesce(null, false)":                   false,
		"INSERT INTO temp VALUES (1)":                                                  false,
		"DO $$ BEGIN PERFORM set_config('a.b', '1', false); DELETE FROM t; END $$":     false,
	} {
		if LeavesState(text) != want {
			t.Errorf("%q: got %v", text, !want)
		}
	}
}
