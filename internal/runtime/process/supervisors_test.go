package process_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func needPackages(t *testing.T, names ...string) {
	for _, name := range names {
		_, err := os.Stat("/usr/share/doc/" + name)
		testenv.Need(t, err == nil, name)
	}
}

const rubyShop = `%s
run ->(env) { [200, {}, [env['PATH_INFO'] == '/price' ? price.to_s : 'ok']] }`

func deployRack(t *testing.T, code string, changes ...func(*manifest.Function)) (*subject, error) {
	needPackages(t, "puma")
	return deploySource(t, "config.ru", fmt.Sprintf(rubyShop, code), "", []string{"puma", "-b", "tcp://127.0.0.1:8080"}, changes...)
}

func expectPrice(t *testing.T, s *subject, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if got := ask(t, s.clone(s.whole()), request("GET", "/price", "")); got != "70" {
		t.Errorf("a clone's first query gave %s", got)
	}
}

func TestPumasWorkersOutliveTheSnapshotsAge(t *testing.T) {
	t.Parallel()
	const workerTimeout = 6 * time.Second // the least that Puma takes
	s, err := deployRack(t, `def price = 70
abort 'a worker was started in a clone' unless File.exist?(ENV['FORKTREE_WARMUP'])`, func(fn *manifest.Function) {
		fn.Build = fmt.Sprintf("mkdir config; echo 'workers 3; preload_app! false; worker_timeout %d' >config/puma.rb", int(workerTimeout.Seconds()))
	})
	time.Sleep(workerTimeout)
	expectPrice(t, s, err)
}

func TestWorkersOutliveTheSnapshotsAgeUnlessTheyHang(t *testing.T) {
	const silence = 6 * time.Second // the least that Puma takes
	// Each server says whether the worker is one of the parent's.
	check := func(t *testing.T, s *subject, err error) {
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(silence + time.Second)
		clone := s.clone(s.whole())
		for range 10 {
			if got := ask(t, clone, request("GET", "/price", "")); got != "old" {
				t.Fatalf("the worker is %s", got)
			}
			time.Sleep(200 * time.Millisecond)
		}
		ask(t, clone, request("GET", "/hang", ""))
		time.Sleep(2 * silence)
		for until := time.Now().Add(2 * time.Minute); ask(t, clone, request("GET", "/price", "")) != "new"; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(until) {
				t.Fatal("a worker that has hung is not replaced")
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"Puma": func(t *testing.T) {
			needPackages(t, "puma")
			s, err := deploySource(t, "config.ru", `age = File.exist?(ENV['FORKTREE_WARMUP']) ? 'old' : 'new'
run ->(env) { Thread.new { sleep 2; Process.kill('STOP', $$) } if env['PATH_INFO'] == '/hang'; [200, {'connection' => 'close'}, [age]] }`,
				"mkdir config; echo 'workers 1; preload_app! false; worker_timeout 6' >config/puma.rb", []string{"puma", "-b", "tcp://127.0.0.1:8080"})
			check(t, s, err)
		},
		"Mojolicious": func(t *testing.T) {
			needPackages(t, "libmojolicious-perl")
			s, err := deploySource(t, "shop.pl", `use Mojolicious::Lite;
my $age;
Mojo::IOLoop->next_tick(sub { $age = -e $ENV{FORKTREE_WARMUP} ? 'old' : 'new' });
get '/hang' => sub { Mojo::IOLoop->timer(2 => sub { kill 'STOP', $$ }); shift->render(text => $age) };
any '/*rest' => {rest => ''} => sub { shift->render(text => $age) };
app->start;`, "", strings.Fields("perl shop.pl prefork -m production -w 4 -i 1 -H 5 -G 1 -r 1 -P /tmp/pid -l http://127.0.0.1:8080"))
			check(t, s, err)
		},
	})
}
