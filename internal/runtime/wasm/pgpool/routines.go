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
}

// readFunctions is needed since any statement may run them.
func (p *pooler) readFunctions(ctx context.Context, conn *pgconn.PgConn) error {
	const query = `SELECT ` + functionsStamp + `;
		SELECT proname, left(CASE prosrc WHEN '' THEN pg_get_functiondef(oid) ELSE prosrc END, 250000),
		EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = pg_proc.oid) ` + storedFunctions // within maxMessageBytes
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
			if len(row) != 3 {
				return errStrangeAnswer
			}
			routines = append(routines, routine{string(row[0]), string(row[1]), string(row[2]) == "t"})
		}
	}
	p.study(routines)
	return nil
}

func (p *pooler) study(routines []routine) {
	p.opaque = map[string]bool{}
	for _, r := range routines {
		traces := sqltext.TracesOf(r.body)
		p.habits.learn(traces)
		p.unnamed = p.unnamed || traces.Unnamed
	}
	for isOpaque, left := sqltext.RunsData, -1; len(routines) != left; isOpaque = p.namesOpaque {
		left = len(routines)
		routines = slices.DeleteFunc(routines, func(r routine) bool {
			if !isOpaque(r.body) {
				return false
			}
			for word := range sqltext.Words(r.name) {
				p.opaque[word] = true
			}
			p.unnamed = p.unnamed || r.implicit
			p.habits.learn(sqltext.Traces{Any: r.implicit})
			return true
		})
	}
}

func (p *pooler) namesOpaque(code string) bool {
	if len(p.opaque) == 0 {
		return false
	}
	for word := range sqltext.Words(code) {
		if p.opaque[word] {
			return true
		}
	}
	return false
}

// hidesTraces reports whether a guest's text may run a statement that no text shows.
func (p *pooler) hidesTraces(text string) bool {
	// Outside a DO block, EXECUTE runs a statement that the guest has prepared.
	return p.namesOpaque(text) || sqltext.RunsData(text) && slices.Contains(slices.Collect(sqltext.Words(text)), "do")
}
