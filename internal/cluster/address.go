package cluster

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// hostName wants something else than a digit in the last label, so that a mistyped IP address is not taken for a name.
var hostName = regexp.MustCompile(`^(\w[\w-]{0,62}\.)*[\w-]*[A-Za-z_][\w-]*\.?$`)

// CheckHosts refuses an address whose host names no one machine, unless an earlier layout has it already. That may be nil.
// It is apart from Validate, since layouts that earlier releases have stored must stay readable.
func (c *Cluster) CheckHosts(earlier *Cluster) error {
	var problems []error
	check := func(what, address string, dialled bool) {
		if problem := hostProblem(address, dialled); problem != "" {
			problems = append(problems, fmt.Errorf("%s is %q: %s", what, address, problem))
		}
	}
	for _, p := range c.Processes() {
		for i, address := range c.Addresses(p) {
			kind := []string{"peer", "admin", "client"}[i]
			if earlier == nil || !slices.Contains(earlier.Addresses(p), address) {
				check(fmt.Sprintf("%s's %s address", p, kind), address, kind != "client") // clients are told theirs by other means
			}
		}
	}
	for _, place := range c.Places() {
		if proxy := c.Proxy(place); proxy != "" && (earlier == nil || earlier.Proxy(place) != proxy) {
			check(place+"'s proxy", proxy, true)
		}
	}
	return errors.Join(problems...)
}

func hostProblem(address string, dialled bool) string {
	host, port, _ := net.SplitHostPort(address)
	ip, err := netip.ParseAddr(host)
	ip = ip.Unmap()
	switch {
	case strings.HasPrefix(port, "+") || strings.HasPrefix(port, "0"):
		return "its port must be a plain number"
	case host == "" || ip.IsUnspecified():
		if dialled {
			return "others dial it, so it must name one machine; to listen on every interface, give that process --listen"
		}
	case err != nil && !hostName.MatchString(host):
		return "its host is neither an IP address nor a host name"
	case ip.IsMulticast() || ip == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
		return "its host is a group of machines"
	}
	return ""
}
