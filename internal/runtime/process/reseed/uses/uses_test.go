package uses

import (
	"strings"
	"testing"
)

// follow takes a source whose first line makes the id, and after "----" another file.
func follow(extension, source string) Fate {
	var p Program
	for i, text := range strings.Split(source, "----") {
		p.Add("/app/"+string(rune('a'+i))+extension, int64(len(text)), strings.NewReader(text))
	}
	return p.Follow([]Line{{"/app/a" + extension, 1}})
}

var makes = map[string]string{
	".py": "ME = str(uuid.uuid4())\n", ".js": "const ME = crypto.randomUUID();\n", ".rb": "ME = SecureRandom.uuid\n",
	".java": "class A { static final String ME = UUID.randomUUID().toString();\n",
}

var staying = map[string][]string{
	".py": {
		`log.info("up as %s", ME)  # post(ME)`,
		"@app.get('/health')\ndef health():\n    return {'id': ME}",
		"class H:\n    def say(self, code, obj):\n        body = json.dumps(obj).encode()\n        self.wfile.write(body)\n" +
			"    def get(self):\n        self.say(200, {\n  'id': ME})\n    def buy(self, body):\n        post(body)",
		"----from a import ME\nif token != ME: abort(403)",
		"def label(): return f'shop {ME}'\nprint(label())",
	},
	".js": {
		"app.get('/', (req, res) => res.status(200).json({ ME }));\nif (/['(]/.test(x)) fetch(x);",
		"module.exports = { port: 1, ME };----const { ME } = require('./a');\nconsole.log(`up as ${ME}`);",
		"const send = (res, code, value) => {\n const body = JSON.stringify(value);\n res.end(body);\n};\nserve((req, res) => { send(res, 200, { id: ME }); fetch(req.body); });",
	},
	".rb":   {`puts "up as #{ME}"`, "logger.info ME", "response.headers['X-Id'] = ME"},
	".java": {"void get(E e) throws Exception { byte[] body = (\"id \" + ME).getBytes(); e.getResponseBody().write(body); } }"},
}

var leaving = map[string][]string{
	".py": {
		"", // a library may read it
		"print(ME)\nredis.set(seat, ME, nx=True)",
		"print(ME)\nprint(post(url, json={'who': ME}))",
		"print(ME)\nprint(f'{take(ME)}')",
		"print(ME)\nname = f'shop-{ME}'\ndef buy():\n    post(name)",
		"print(ME)\ndef start():\n    global who\n    who = ME\n    print(who)\ndef buy():\n    post(who)",
		"print(ME)\ndef log_in(who):\n    print(who)\n    text = '''\nx'''\n    post(who)\nlog_in(ME)",
		"print(ME)\ndef who():\n    return ME\npost(who())",
		"print(ME)\nclient.name = ME",
		"print(ME)\na = b = ME\nprint(a)\npost(b)",
		"print(ME)\nclass C:\n    def __init__(self):\n        self.me = ME\n        print(self.me)\n    def buy(self):\n        post(self.me)",
		"print(ME)----from a import ME as you\npost(you)",
		"print(ME)----import a\npost(a.ME)",
		"print(ME)\nimportant = ME\npost(important)",
		"print(ME)\nhandlers[0](ME)",
	},
	".js": {
		"console.log(ME);\nconst a = 1, b = ME;\nconsole.log(a);\nfetch(b);",
		"console.log(ME);\nlet who;\nfunction start() { who = ME; console.log(who); }\nfunction buy() { fetch(who); }",
		"console.log(ME);\nconst req = http.request(url);\nreq.end(ME);",
		"console.log(ME);\nconst who = () => ME;\nfetch(who());",
		"console.log(ME);\nlocks.use(function () { return ME; });",
		"console.log(ME);\nmodule.exports = { you: ME };",
		"console.log(ME);\nmodule.exports = { ME };----const { ME: you } = require('./a');",
		"console.log(ME);\nfetch(ok ? ME: 0);",
		"console.log(ME);\nfunction buy() { const o = { ME }; console.log(o); fetch({ ...o }); }",
		"console.log(ME);\nreturn /'/.test(x);\nfetch(ME);",
	},
	".rb":   {"puts ME\nok = redis.set seat, ME\nputs ok", "puts ME\ndef who\n  ME\nend", "puts ME\nrun <<~SQL\n  #{ME}\nSQL"},
	".java": {"void buy() { System.out.println(ME); statement.setString(1,\n ME); } }", "String who() { System.out.println(ME); return ME; } }"},
}

func TestIDStaysOnlyIfEachUseEndsHarmlessly(t *testing.T) {
	for stays, sources := range map[bool]map[string][]string{true: staying, false: leaving} {
		for extension, uses := range sources {
			for _, use := range uses {
				if fate := follow(extension, makes[extension]+use); fate.Stays != stays {
					t.Errorf("%s\ngot %+v", use, fate)
				}
			}
		}
	}
}

func TestIDIsFollowedToTheCallerThatItWasMadeFor(t *testing.T) {
	const source = "def new_id(): return uuid.uuid4()\nME = new_id()\nprint(ME)\npost(new_id())\n"
	var p Program
	p.Add("/app/a.py", int64(len(source)), strings.NewReader(source))
	for line, stays := range map[int]bool{2: true, 4: false} {
		if fate := p.Follow([]Line{{"/app/a.py", 1}, {"/app/a.py", line}}); fate.Stays != stays {
			t.Errorf("for line %d got %+v", line, fate)
		}
	}
}

func FuzzAnySourceIsFollowedToAnEnd(f *testing.F) {
	for _, sources := range []map[string][]string{staying, leaving} {
		for _, uses := range sources {
			for _, use := range uses {
				f.Add(use)
			}
		}
	}
	f.Fuzz(func(_ *testing.T, use string) {
		for extension, first := range makes {
			follow(extension, first+use)
		}
	})
}
