package api

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

var welcome = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})

func admits(handler http.Handler, query string, header http.Header) bool {
	request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.URL.RawQuery, request.Header = query, header
	handler.ServeHTTP(response, request)
	return response.Code == http.StatusOK
}

func TestDashboardCookieCanOnlyLook(t *testing.T) {
	g := newGuard("secret")
	response := httptest.NewRecorder()
	ticket := g.tickets.issue(g.session(clusterCaller), time.Now())
	g.viewers(welcome).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/?ticket="+ticket, nil))
	cookie := response.Result().Cookies()[0]
	if strings.Contains(cookie.String(), "secret") || cookie.Path != dashboardPath || !cookie.HttpOnly {
		t.Errorf("cookie = %v", cookie)
	}
	withCookie := http.Header{"Cookie": {cookie.Name + "=" + cookie.Value}}
	if !admits(g.viewers(welcome), "", withCookie) {
		t.Error("the cookie does not open the dashboard")
	}
	operators := g.operators(welcome)
	if admits(operators, "token=secret", withCookie) || admits(operators, "", http.Header{"Authorization": {"Bearer " + cookie.Value}}) {
		t.Error("the API opened without the token in its header")
	}
	if !admits(operators, "", http.Header{"Authorization": {"Bearer secret"}}) {
		t.Error("the token does not open the API")
	}
}

func TestDashboardLinkDoesNotLast(t *testing.T) {
	g := newGuard("secret")
	page := g.viewers(welcome)
	fresh := "ticket=" + g.tickets.issue(g.session(clusterCaller), time.Now())
	old := "ticket=" + g.tickets.issue(g.session(clusterCaller), time.Now().Add(-ticketLife))
	if admits(g.operators(welcome), fresh, http.Header{}) {
		t.Error("a ticket opened the API")
	}
	if !admits(page, fresh, http.Header{}) {
		t.Error("a fresh ticket did not open the dashboard")
	}
	for _, query := range []string{fresh, old, "token=secret", "ticket=secret"} {
		if admits(page, query, http.Header{}) {
			t.Errorf("%s opened the dashboard", query)
		}
	}
}

func FuzzGuard(f *testing.F) {
	f.Add("", "", "")
	f.Add("ticket=", "Bearer ", "=")
	f.Add("ticket=wrong;%", "Basic eDp5", cookieName(httptest.NewRequest(http.MethodGet, "/", nil))+"="+newGuard("").viewerKey)
	f.Fuzz(func(t *testing.T, query, authorization, cookie string) {
		header := http.Header{"Authorization": {authorization}, "Cookie": {cookie}}
		// A server that was given no token admits nobody.
		for _, g := range []guard{newGuard(rand.Text()), newGuard("")} {
			if admits(g.viewers(welcome), query, header) || admits(g.operators(welcome), query, header) {
				t.Error("admitted without the token")
			}
		}
	})
}
