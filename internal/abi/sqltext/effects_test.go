package sqltext

import (
	"reflect"
	"slices"
	"testing"
)

func TestCommands(t *testing.T) {
	for text, want := range map[string][]Command{
		"-- ping":                                 nil,
		"begin isolation level serializable":      {Begin},
		"/* a; */ START TRANSACTION; SELECT ';';": {Begin, Other},
		"commit; END WORK AND NO CHAIN; abort":    {End, End, End},
		"COMMIT AND CHAIN; rollback to a":         {Begin, Begin},
		"PREPARE TRANSACTION 'a'":                 {End},
		"PREPARE a AS SELECT 1":                   {Other},
		"DO $$BEGIN PERFORM 1; END$$":             {Other},
		`copy"seats" from stdin; RESET ALL`:       {Copy, Reset},
	} {
		if got := Commands(text); !slices.Equal(got, want) {
			t.Errorf("%s has %v, want %v", text, got, want)
		}
	}
}

func TestTraces(t *testing.T) {
	named, unnamed := Traces{Any: true, Settings: true, Names: []string{"app.buyer"}}, Traces{Any: true, Settings: true, Unnamed: true}
	for code, want := range map[string]Traces{
		"UPDATE seats SET holder = $1":                                {},
		`UPDATE "seats" SET "holder"=$1`:                              {},
		"UPDATE seats -- all\nSET (a, b) = (1, 2)":                    {},
		"SET LOCAL app.buyer = 1; SET TRANSACTION READ ONLY":          {},
		"SELECT set_config($1, lower(')'), true)":                     {},
		"SELECT pg_advisory_xact_lock(1), temperature FROM halls":     {},
		"/* a */ SET search_path TO archive":                          {Any: true, Settings: true},
		"BEGIN EXECUTE 'UPDATE ' || t || ' SET ' || c; END":           {},
		"BEGIN -- and then reset all seats\nEND":                      {},
		"CREATE TEMP TABLE basket ()":                                 {Any: true},
		`SET SESSION "app.buyer"=1`:                                   named,
		"SELECT set_config('app.buyer'::text, f($1, true), false)":    named,
		"BEGIN EXECUTE format('SET app.buyer = %L', $1); END":         named,
		"BEGIN IF a THEN RESET app.buyer; END IF; END":                named,
		"BEGIN EXECUTE 'SET app.' || quote_ident($1) || ' TO 1'; END": unnamed,
		"SELECT set_config($1, $2, $3)":                               unnamed,
		"BEGIN q = concat('SET app.buyer = ', $1); EXECUTE q; END":    named,
		"DISCARD ALL": unnamed,
	} {
		if got := TracesOf(code); !reflect.DeepEqual(got, want) {
			t.Errorf("%s leaves %+v, want %+v", code, got, want)
		}
	}
}
