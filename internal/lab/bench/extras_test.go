package bench

import (
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/lab/backoffice"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestEveryExtra(t *testing.T) {
	testenv.Need(t, database.Installed(), database.Needs)
	o := options(t, "spike", policy.Default)
	o.Extras = backoffice.All
	result := mustRun(t, o)
	requireSound(t, result)
	if notes := strings.Join(result.Notes, "\n"); !strings.Contains(notes, "orders were audited") || strings.Contains(notes, " 0 orders") || strings.Contains(notes, " 0 times") {
		t.Errorf("the extras did not run: %s", notes)
	}
}

// The database doubles some orders and drops others, and the sample passes for a buyer.
func TestAuditCatchesPlantedBugs(t *testing.T) {
	testenv.Need(t, database.Installed(), database.Needs)
	o := options(t, "spike", policy.Default)
	o.Extras = backoffice.Extras{backoffice.Payments}
	o.spoil = func(r *run) {
		r.examples[""].Manifest.Sample.Header[abi.SampleHeader] = []string{"0"}
		_, err := r.office.Database.Exec(t.Context(), `
			CREATE FUNCTION spoil() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				IF NEW.buyer LIKE '%1' THEN RETURN NULL; END IF;
				IF NEW.buyer LIKE '%2' AND pg_trigger_depth() = 1 THEN INSERT INTO orders VALUES ('again', NEW.buyer, 1); END IF;
				RETURN NEW;
			END $$;
			CREATE TRIGGER spoil BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION spoil()`)
		if err != nil {
			t.Error(err)
		}
	}
	result := mustRun(t, o)
	for _, want := range []string{"their order doubled", "confirmed orders were lost", "orders were made by a warm-up", "charges were made by a warm-up"} {
		if !strings.Contains(strings.Join(result.Violations, "\n"), want) || result.Err() == nil {
			t.Errorf("the audit missed that %s: %q", want, result.Violations)
		}
	}
}
