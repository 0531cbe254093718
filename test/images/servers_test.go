package images_test

import (
	"archive/tar"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/lab/debimage"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

var serveFor = flag.Duration("serve-for", time.Minute, "how long each server's clones must answer rightly")

// A server is a folder of testdata. It knows nothing of forktree. It answers at price with
// seven times a show's number, and at session with a new session's id.
type server struct {
	tag            string
	image          func(t *testing.T) v1.Image
	price, session string
}

var servers = map[string]server{
	"tomcat":  {"tomcat:10", tomcatImage, "/price.jsp?show=%d", "/session.jsp"},
	"next":    {"next:16", nextImage, "/shows/%d", "/session"},
	"express": {"express:5", expressImage, "/price?show=%d", "/session"},
	"django":  {"django:3", djangoImage, "/price?show=%d", "/session"},
	"nginx":   {"nginx:1", nginxImage, "/price.php?show=%d", "/session.php"},
	"musl":    {"musl:1", muslImage, "/price?show=%d", "/session"},
}

func exposing(port int) map[string]struct{} { return map[string]struct{}{fmt.Sprint(port, "/tcp"): {}} }

// tomcatImage is laid out like Tomcat's official one, and also runs as root.
func tomcatImage(t *testing.T) v1.Image {
	const base = "/usr/local/tomcat"
	system := packages(t, append(debimage.Shell, "tomcat10-user")...)
	folders, err := debimage.Layer(func(out *tar.Writer) (err error) {
		for _, name := range []string{"logs", "temp", "work"} {
			err = errors.Join(err, out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: base + "/" + name, Mode: 0o755}))
		}
		return err
	})
	must(t, err)
	return newImage(t, v1.Config{
		Cmd: []string{"catalina.sh", "run"}, WorkingDir: base, ExposedPorts: exposing(8080),
		Env: []string{"PATH=/usr/share/tomcat10/bin:/usr/bin:/bin", "CATALINA_BASE=" + base, "JAVA_HOME=/usr"},
	}, system, folders, folder(t, "/usr/share/tomcat10/skel/conf", base+"/conf", 0), folder(t, "testdata/tomcat/ROOT", base+"/webapps/ROOT", 0))
}

// built runs a command in a copy of a server's folder.
func built(t *testing.T, name, command string) (dir string) {
	dir = t.TempDir()
	must(t, errors.Join(os.CopyFS(dir, os.DirFS("testdata/"+name)), os.Chmod(dir, 0o755)))
	testenv.Tool(t, strings.Fields(command)[0])
	cmd := exec.Command("sh", "-ec", command)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "NEXT_TELEMETRY_DISABLED=1")
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, said)
	}
	return dir
}

// nextImage follows the Dockerfile that Next.js recommends.
func nextImage(t *testing.T) v1.Image {
	system, dir := packages(t, "nodejs"), built(t, "next", "npm ci --prefer-offline && npx next build")
	return newImage(t, v1.Config{
		Cmd: []string{"node", "server.js"}, WorkingDir: "/app", User: "app", Env: []string{"NODE_ENV=production", "PORT=3000", "HOSTNAME=0.0.0.0"},
	}, system, folder(t, dir+"/.next/standalone", "/app", debimage.AppUser), folder(t, dir+"/.next/static", "/app/.next/static", debimage.AppUser))
}

func expressImage(t *testing.T) v1.Image {
	return newImage(t, v1.Config{
		Entrypoint: []string{"/bin/sh", "-c"}, Cmd: []string{"node server.js"}, WorkingDir: "/srv/shop", User: "54321",
		ExposedPorts: exposing(3000), Env: []string{"NODE_ENV=production", "PGUSER=shop", "PGDATABASE=postgres"},
	}, packages(t, "nodejs", "dash"), folder(t, built(t, "express", "npm ci --prefer-offline"), "/srv/shop", 0))
}

func djangoImage(t *testing.T) v1.Image {
	return newImage(t, v1.Config{
		Cmd: []string{"gunicorn", "--workers", "3", "--bind", "0.0.0.0:8000", "shop.wsgi"}, WorkingDir: "/code", ExposedPorts: exposing(8000),
	}, packages(t, "gunicorn", "python3-django"), folder(t, "testdata/django", "/code", 0))
}

// nginxImage has two daemons, which meet at a Unix socket. Both expect to start as root.
func nginxImage(t *testing.T) v1.Image {
	return newImage(t, v1.Config{Cmd: []string{"/site/start.sh"}, ExposedPorts: exposing(80), StopSignal: "SIGQUIT"},
		packages(t, append(debimage.Shell, "nginx", "php-fpm", "base-files")...), folder(t, "testdata/nginx", "/site", 0))
}

// muslImage has no glibc, no shell and no /etc. Without its ballast it would be whole before a fork could be lazy.
func muslImage(t *testing.T) v1.Image {
	dir := built(t, "musl", "musl-gcc -O2 -o server server.c && mkdir lib && cp -L /lib/ld-musl-* lib")
	writeFile(t, dir+"/ballast", noise(64<<20))
	return newImage(t, v1.Config{Entrypoint: []string{"/server"}, ExposedPorts: exposing(80)}, folder(t, dir, "/", 0))
}

const shows, clones = 50, 8

func TestUnmodifiedServersAreClonedFromImages(t *testing.T) {
	t.Parallel()
	testenv.Need(t, database.Installed(), database.Needs)
	r := startRegistry(t)
	links := &linkmodel.Spec{NodeMbit: 800} // so that a lazy clone starts well before its image is whole
	u := newUser(t, local.Config{Sites: []int{4}, Links: links, Args: []string{fmt.Sprint("--room=", (clones+1)*len(servers))}}).loggedIn(r)

	const password = "only the secret has this"
	port := freePort(t)
	db, err := database.StartOnPort(t.Context(), fmt.Sprintf(`CREATE TABLE shows AS SELECT id, id * 7 AS price FROM generate_series(1, %d) id;
		CREATE ROLE shop LOGIN PASSWORD '%s'; GRANT SELECT ON shows TO shop`, shows, password), port)
	must(t, err)
	t.Cleanup(db.Stop)
	_, err = u.try(t, password, "secret", "set", "shop-password")
	must(t, err)
	settings := strings.NewReplacer("$REGISTRY", r.address, "$DATABASE_HOST", "127.0.0.1", "$DATABASE_PORT", fmt.Sprint(port))

	var all sync.WaitGroup // t.Parallel would make a small machine take their minutes in turn
	for name, s := range servers {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				text, err := os.ReadFile("testdata/" + name + "/" + manifest.FileName)
				must(t, err)
				if lines := strings.Count(string(text), "\n"); lines > 10 {
					t.Errorf("the manifest has %d lines", lines)
				}
				r.push(t, s.tag, s.image(t))
				t.Log(u.run(t, "deploy", project(t, settings.Replace(string(text)))))
				instances := u.cloneInBothModes(t, name)
				u.checkSessions(t, name, s, instances)
				u.checkPrices(t, name, s, instances)

				replicas := strings.NewReplacer("name: "+name, "name: "+name+"-replicas", "clone:", "clone: false #").Replace(string(text))
				t.Log(u.run(t, "deploy", project(t, settings.Replace(replicas))))
				page, _, err := get(u.Gateways()[0] + "/function/" + name + "-replicas" + fmt.Sprintf(s.price, 3))
				if !strings.Contains(page, "price 21") {
					t.Errorf("a replica answered %.500s (%v)", page, err)
				}
			})
		})
	}
	all.Wait()
}

// cloneInBothModes leaves two clones on each of the four nodes.
func (u user) cloneInBothModes(t *testing.T, name string) []*apiv1.Instance {
	stored := u.function(t, name).StoredOn
	var bare []string
	for _, node := range u.Nodes {
		if !slices.Contains(stored, node.Name) {
			bare = append(bare, node.Name)
		}
	}
	u.scale(t, name, 2, "", stored...)
	for i, mode := range []string{"lazy", "full"} {
		u.scale(t, name, 3+i, mode, slices.Concat(stored, bare[:i+1])...)
		if !slices.ContainsFunc(u.instances(t, name), func(in *apiv1.Instance) bool { return in.Node == bare[i] && in.Mode == mode }) {
			t.Fatalf("%s has no %s clone: %v\n%s", bare[i], mode, u.instances(t, name), u.run(t, "explain", name))
		}
	}
	u.scale(t, name, clones, "")
	return u.instances(t, name)
}

// everyClone calls ask from several goroutines, through all gateways, until enough says
// so and each of the instances has answered. No other instance may answer.
func (u user) everyClone(t *testing.T, name string, instances []*apiv1.Instance, enough func(asked int) bool, ask func(base string) (instance string, err error)) {
	var mu sync.Mutex
	asked, answers, giveUp := 0, map[string]int{}, time.Now().Add(*serveFor+2*time.Minute)
	finished := func(instance string) bool {
		mu.Lock()
		defer mu.Unlock()
		asked++
		answers[instance]++
		return enough(asked) && len(answers) >= len(instances) || time.Now().After(giveUp)
	}
	buyers, ctx := errgroup.WithContext(t.Context())
	for i := range 4 * len(instances) {
		buyers.Go(func() error {
			for ctx.Err() == nil {
				if instance, err := ask(u.Gateways()[i%len(u.Nodes)] + "/function/" + name); err != nil || finished(instance) {
					return err
				}
				time.Sleep(time.Until(time.Now().Truncate(burstPeriod).Add(burstPeriod)))
			}
			return nil
		})
	}
	must(t, buyers.Wait())
	if len(instances) != clones || len(answers) != clones || slices.ContainsFunc(instances, func(in *apiv1.Instance) bool { return answers[in.Id] == 0 }) {
		t.Fatalf("the clones were %v, and the answers came from %v", instances, answers)
	}
	t.Logf("%d answers", asked)
}

// Buyers ask together, so that a light load reaches every clone.
const burstPeriod = 400 * time.Millisecond

func (u user) checkSessions(t *testing.T, name string, s server, instances []*apiv1.Instance) {
	var seen sync.Map
	u.everyClone(t, name, instances, func(asked int) bool { return asked >= 400 }, func(base string) (string, error) {
		id, instance, err := get(base + s.session)
		if first, repeated := seen.LoadOrStore(id, instance); repeated || len(id) < 32 {
			err = cmp.Or(err, fmt.Errorf("%s gave the session id %q, and so did %s", instance, id, first))
		}
		return instance, err
	})
}

func (u user) checkPrices(t *testing.T, name string, s server, instances []*apiv1.Instance) {
	began := time.Now()
	u.everyClone(t, name, instances, func(int) bool { return time.Since(began) > *serveFor }, func(base string) (string, error) {
		show := 1 + rand.N(shows)
		page, instance, err := get(base + fmt.Sprintf(s.price, show))
		if !strings.Contains(page, fmt.Sprintf("<p>price %d</p>", 7*show)) {
			err = cmp.Or(err, fmt.Errorf("for show %d, %s answered %.500s", show, instance, page))
		}
		return instance, err
	})
}
