package egress

import "testing"

func TestLoopbackUnderBothItsNamesKeepsTheLowerLimit(t *testing.T) {
	const name, address = "localhost:5432", "127.0.0.1:5432"
	for _, c := range []struct {
		limits map[string]int
		want   string
	}{
		{nil, name},
		{map[string]int{name: 9}, name},
		{map[string]int{address: 9}, address},
		{map[string]int{name: 2, address: 9}, name},
		{map[string]int{name: 9, address: 2}, address},
	} {
		routes := mergeLoopback(Routes([]string{name, "127.0.0.1:6379", address}), c.limits)
		if len(routes) != 2 || routes[0].Target() != c.want || routes[1].Target() != "127.0.0.1:6379" {
			t.Errorf("with the limits %v the routes are %v; want %s first", c.limits, routes, c.want)
		}
	}
}
