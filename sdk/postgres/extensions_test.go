//go:build !wasip1

package postgres

import "testing"

func TestSettingOfAFunctionInCReachesNoOtherClientOfAPooler(t *testing.T) {
	for name, c := range map[string]struct{ schema, statement string }{
		"named":  {"", "SELECT public.set_limit(0.9)"},
		"called": {"CREATE FUNCTION public.tighten() RETURNS real LANGUAGE sql AS 'SELECT public.set_limit(0.9)'", "SELECT public.tighten()"},
		"view":   {"CREATE VIEW public.tight AS SELECT public.set_limit(0.9)", "TABLE public.tight"},
	} {
		t.Run(name, func(t *testing.T) {
			const limit = "SELECT public.show_limit()::text"
			n := behindPgBouncer(t, "transaction", "")
			n.migrate("CREATE EXTENSION pg_trgm SCHEMA public;" + c.schema)
			l := n.start("r", false)
			for loan := range 2 {
				conn, err := l.Conn(t.Context())
				must(t, err)
				run(t, conn, c.statement)
				others, own := n.asOther(limit), ask(t, conn, limit)
				must(t, conn.Close())
				if next := ask(t, l, limit); others != "0.3" || own != "0.9" || next != "0.3" {
					t.Errorf("loan %d has %s, another client %s, and the next loan %s", loan, own, others, next)
				}
			}
		})
	}
}
