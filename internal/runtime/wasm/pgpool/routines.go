package pgpool

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/forktree/forktree/internal/abi/sqltext"
)

// A routine is a stored function or procedure.
type routine struct {
	name, body string
	implicit   bool // a trigger, a view or the like runs it, so a statement need not name it
	native     bool // it is in C, and may have effects
}

// readFunctions is needed since any statement may run them.
func (p *pooler) readFunctions(ctx context.Context, conn *pgconn.PgConn) error {
	const query = `SELECT ` + functionsStamp + `;
		SELECT proname, left(CASE prosrc WHEN '' THEN pg_get_functiondef(oid) ELSE prosrc END, 250000),
		EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = pg_proc.oid
			AND classid <> ALL ('{pg_am,pg_amproc,pg_foreign_data_wrapper,pg_language,pg_ts_template,pg_type}'::regclass[])),
		probin IS NOT NULL AND provolatile = 'v' ` + storedFunctions // within maxMessageBytes
	results, err := conn.Exec(ctx, query).ReadAll()
	if err != nil {
		return err
	}
	if len(results) == 0 || len(results[0].Rows) != 1 {
		return errStrangeAnswer
	}
	p.stamp, p.functions = functionsStamp, string(slices.Concat(results[0].Rows[0]...))
	var routines []routine
	for _, result := range results[1:] {
		for _, row := range result.Rows {
			if len(row) != 4 {
				return errStrangeAnswer
			}
			routines = append(routines, routine{string(row[0]), string(row[1]), string(row[2]) == "t", string(row[3]) == "t"})
		}
	}
	p.study(routines)
	return nil
}

func (p *pooler) study(routines []routine) {
	var alwaysOpaque, alwaysNative bool
	p.opaque, alwaysOpaque = withCallers(routines, func(r routine) bool { return sqltext.RunsData(r.body) })
	p.native, alwaysNative = withCallers(routines, func(r routine) bool { return r.native })
	p.listening, p.anyListens = withCallers(routines, func(r routine) bool { return sqltext.TracesOf(r.body).Listens })
	p.habits.learn(sqltext.Traces{Any: alwaysOpaque || alwaysNative})
	p.unnamed = alwaysOpaque
	for _, r := range routines {
		traces := sqltext.TracesOf(r.body)
		p.habits.learn(traces)
		p.unnamed = p.unnamed || traces.Unnamed
	}
}

// routineNames has each word of some routines' names.
type routineNames map[string]bool

// withCallers names the chosen routines and all that lead to them, and says whether any of those is implicit.
func withCallers(routines []routine, chosen func(routine) bool) (names routineNames, implicit bool) {
	names, routines = routineNames{}, slices.Clone(routines)
	for left := -1; len(routines) != left; chosen = func(r routine) bool { return names.areIn(r.body) } {
		left = len(routines)
		routines = slices.DeleteFunc(routines, func(r routine) bool {
			if !chosen(r) {
				return false
			}
			for word := range sqltext.Words(r.name) {
				names[word] = true
			}
			implicit = implicit || r.implicit
			return true
		})
	}
	return names, implicit
}

func (names routineNames) areIn(code string) bool {
	if len(names) == 0 {
		return false
	}
	for word := range sqltext.Words(code) {
		if names[word] {
			return true
		}
	}
	return false
}

// hidesTraces reports whether a guest's text may run a statement that no text shows.
func (p *pooler) hidesTraces(text string) bool {
	// Outside a DO block, EXECUTE runs a statement that the guest has prepared.
	return p.opaque.areIn(text) || sqltext.RunsData(text) && slices.Contains(slices.Collect(sqltext.Words(text)), "do")
}
