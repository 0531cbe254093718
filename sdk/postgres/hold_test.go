//go:build !wasip1

package postgres

import (
	"context"
	"testing"
	"time"
)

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

func TestAnotherClientsListenDoesNotFreeAPoolersSession(t *testing.T) {
	for name, change := range map[string]string{"setting": "SET search_path = archive", "table": "CREATE TEMP TABLE basket ()"} {
		t.Run(name, func(t *testing.T) {
			n := behindPgBouncer(t, "transaction", "")
			l := n.start("r", false)
			for loan := range 2 {
				n.onEverySession("LISTEN jobs")
				conn, err := l.Conn(t.Context())
				must(t, err)
				run(t, conn, change)
				run(t, conn, "SELECT 1")
				run(t, conn, "SELECT 2")
				if got := n.asOther(sessionState); got != poolersState {
					t.Errorf("during loan %d another client has %q", loan, got)
				}
				must(t, conn.Close())
			}
		})
	}
}

func TestListenInAStoredFunctionHearsBehindAPooler(t *testing.T) {
	n := behindPgBouncer(t, "session", "")
	n.migrate("CREATE FUNCTION public.follow() RETURNS void LANGUAGE plpgsql AS 'BEGIN LISTEN news; END'")
	pool, err := OpenPool(n.start("r", false).name)
	must(t, err)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conn, err := pool.Acquire(ctx)
	must(t, err)
	defer conn.Release()
	_, err = conn.Exec(ctx, "SELECT public.follow()")
	must(t, err)
	n.asOther("NOTIFY news")
	_, err = conn.Conn().WaitForNotification(ctx)
	must(t, err)
}
