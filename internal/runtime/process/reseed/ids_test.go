package reseed

import (
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/reseed/uses"
)

func TestIDIsJudgedByTheNamesThatItIsGiven(t *testing.T) {
	for _, c := range []struct {
		id      ID
		name    string
		suspect bool
	}{
		{ID{Site: "/app/a.py:3 CLIENT = str(uuid."}, "CLIENT", true},
		{ID{Site: "/app/a.py:3 self.me: str = f\"shop-{"}, "me", true},
		{ID{Site: "/app/a.js:1 const newId = () =>\t/app/b.js:2 const client = new Client({ retries: 3, name:"}, "name", true},
		{ID{Site: "/app/a.js:3 this.id =\t/app/main.js:9 bootstrap"}, "id", true},
		{ID{Site: "/app/a.js:3 const lockKey ="}, "lockKey", true},
		{ID{Site: "shop.Seats:12\tshop.Main:4"}, "shop.Seats", true},
		{ID{Site: `/app/a.py:3 app.config["SECRET_KEY"] = os.`}, "SECRET_KEY", false},
		{ID{Site: `/app/a.py:3 os.environ.setdefault("SECRET_KEY",`}, "a.py", false},
		{ID{Site: "/app/a.py:3 drawn =\t/app/settings.py:9 SALT = draw()"}, "drawn", false},
		{ID{Site: "/app/a.js:3 const host = os.", HostName: true}, "host", false},
		{ID{Site: "/app/a.js:3 const workerName = os.", HostName: true}, "workerName", true},
		{ID{Site: "/app/a.js:3 const releaseVersion ="}, "releaseVersion", false},
		{ID{Site: "shop.Tokens:3 JWT_SECRET ="}, "JWT_SECRET", false},
		{ID{Site: "not a frame"}, ".", true},
	} {
		if name, _ := c.id.Place(); name != c.name || c.id.MayBeAnOwner(&uses.Program{}, false) != c.suspect {
			t.Errorf("%q is named %q, and may be an owner: %v", c.id.Site, name, c.id.MayBeAnOwner(&uses.Program{}, false))
		}
	}
}
