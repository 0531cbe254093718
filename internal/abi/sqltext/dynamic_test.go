package sqltext

import "testing"

func TestRunsData(t *testing.T) {
	for code, want := range map[string]bool{
		"BEGIN EXECUTE command; END":                                             true,
		"BEGIN EXECUTE $1; END":                                                  true,
		"BEGIN EXECUTE format('%s %s', verb, rest); END":                         true,
		"BEGIN FOR r IN SELECT * FROM steps LOOP EXECUTE r.text; END LOOP; END":  true,
		"DECLARE q text := 'SELECT 1'; BEGIN q := $1; EXECUTE q; END":            true,
		"DECLARE q text := 'SELECT 1'; BEGIN SELECT $1 INTO q; EXECUTE q; END":   true,
		"plpy.execute(command)":                                                  true,
		`plpy.execute("SELECT 1")`:                                               false,
		"BEGIN EXECUTE format($f$INSERT INTO %I VALUES (1)$f$, t); END":          false,
		"DECLARE q text := 'SELECT 1'; BEGIN q := q || $1; EXECUTE q; END":       false,
		"DECLARE q text; BEGIN q = format('DELETE FROM %I', t); EXECUTE(q); END": false,
		"BEGIN GRANT EXECUTE ON FUNCTION f TO teller; -- execute it later\nEND":  false,
		"BEGIN RAISE 'cannot execute the order'; END":                            false,
	} {
		if RunsData(code) != want {
			t.Errorf("%s: want %v", code, want)
		}
	}
}
