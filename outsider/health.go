package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// get asks an admin address, as the user or as nobody, and returns the status code, or 0.
func (d *demo) get(url, user string, config *tls.Config) int {
	code, _ := d.fetch(url, user, config)
	return code
}

func (d *demo) fetch(url, user string, config *tls.Config) (code int, body string) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	must(err)
	if user != "" {
		request.SetBasicAuth(user, d.secret(user))
	}
	web := http.Client{Timeout: 6 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := web.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// judgeReadiness is for a cluster that is whole, or for one that has had no quorum for a while.
// Then no gateway is ready, but no process that runs is unhealthy for it.
func (s *stage) judgeReadiness(whole bool) {
	for _, p := range s.manifest().Processes {
		if !runsIn(p.Pid, p.Dir) || procField(p.Pid, "State") == "T" {
			continue
		}
		code := s.get(p.Admin+"/healthz", "", s.trust())
		s.check(readiness, code == http.StatusOK, "%s/healthz gives %d", p.Name, code)
		answers := func(want int) bool { code = s.get(p.Admin+"/readyz", "", s.trust()); return code == want }
		if whole {
			s.check(readiness, eventually(apart, func() bool { return answers(http.StatusOK) || s.pid(p.Name) == 0 }), "%s is not ready in a healthy cluster", p.Name)
		} else if strings.HasSuffix(p.Name, "/gateway") {
			s.check(readiness, answers(http.StatusServiceUnavailable), "%s does not say that it is unready, with no quorum", p.Name)
		}
	}
}

// judgeTermMetric demands that an election shows in the metric, on which an alert depends. Prometheus has only floats.
func (s *stage) judgeTermMetric() {
	log := s.leader() + "/log"
	term := func() float64 {
		processes := s.manifest().Processes
		_, text := s.fetch(processes[slices.Index(s.processes("", ""), log)].Admin+"/metrics", "admin", s.trust())
		line := strings.Fields(regexp.MustCompile(`(?m)^holdout_log_term\b.*`).FindString(text))
		if len(line) < 2 {
			must(fmt.Errorf("%s exports no term", log))
		}
		value, _ := strconv.ParseFloat(line[len(line)-1], 64)
		return value
	}
	before := term()
	s.check(unnoticed, eventually(apart, func() bool { _, err := s.operate("handover"); return err == nil }), "no handover")
	s.operate("handover --auto")
	s.wait(1, 1)
	after := term()
	s.check(readiness, after > before && after < before+5, "a handover took holdout_log_term from %f to %f", before, after)
}
