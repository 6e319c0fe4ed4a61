package cluster

import (
	"holdout/internal/voting/quorum"
	"slices"
)

// Entry is an entry point: a place near clients, with one witness and any number of gateways.
type Entry struct {
	Name     string      `toml:"name" json:"name"`
	Host     quorum.Host `toml:"host" json:"host"`
	Region   string      `toml:"region,omitempty" json:"region,omitempty"` // since format.Third
	Proxy    string      `toml:"proxy,omitempty" json:"proxy,omitempty"`
	Retiring bool        `toml:"retiring,omitempty" json:"retiring,omitempty"` // it is to lose its vote, and then leave the layout
	// NextGateway is above the number of every gateway that the entry point has ever had.
	NextGateway int       `toml:"next_gateway,omitempty" json:"next_gateway"`
	Witness     Endpoint  `toml:"witness,inline" json:"witness"`
	Gateways    []Gateway `toml:"gateways,inline,multiline" json:"gateways"` // by number
}

// Gateway is one of the processes that take an entry point's clients.
type Gateway struct {
	Number int `toml:"number,omitempty" json:"number"` // the N of gateway-N
	Endpoint
	Client string `toml:"client" json:"client"` // where it speaks the Redis protocol
	// Leaving means that it is to answer the commands that it has read, and then leave the layout.
	Leaving bool `toml:"leaving,omitempty" json:"leaving,omitempty"`
}

// WitnessOnly reports that the entry point takes no clients, and is there only to break ties.
func (e Entry) WitnessOnly() bool { return len(e.Gateways) == 0 }

// AddGateway gives the entry point one more, with the next number, and returns its name.
func (e *Entry) AddGateway(at Endpoint, client string) Process {
	e.Gateways = append(e.Gateways, Gateway{Number: e.NextGateway, Endpoint: at, Client: client})
	e.NextGateway++
	return NthGatewayAt(e.Name, e.NextGateway-1)
}

// Gateway finds a gateway by name.
func (c *Cluster) Gateway(name Process) (*Gateway, bool) {
	if entry, ok := c.Entry(name.Place()); ok {
		number := name.gatewayNumber()
		for i := range entry.Gateways {
			if entry.Gateways[i].Number == number {
				return &entry.Gateways[i], true
			}
		}
	}
	return nil, false
}

// Gateways lists an entry point's gateways by number.
func (c *Cluster) Gateways(entry string) []Process {
	var gateways []Process
	if e, ok := c.Entry(entry); ok {
		for _, gateway := range e.Gateways {
			gateways = append(gateways, NthGatewayAt(entry, gateway.Number))
		}
	}
	return gateways
}

// AllGateways lists the gateways of every entry point.
func (c *Cluster) AllGateways() []Process {
	var gateways []Process
	for _, entry := range c.Entries {
		gateways = append(gateways, c.Gateways(entry.Name)...)
	}
	return gateways
}

// fillIn completes an entry point as a file gives it. Gateways without numbers are numbered in order.
func (e *Entry) fillIn() {
	unnumbered := e.NextGateway == 0 && !slices.ContainsFunc(e.Gateways, func(g Gateway) bool { return g.Number != 0 })
	for i := range e.Gateways {
		if unnumbered {
			e.Gateways[i].Number = i
		}
		e.NextGateway = max(e.NextGateway, e.Gateways[i].Number+1)
	}
}

// abridge leaves out all that fillIn would put back.
func (e *Entry) abridge() {
	if e.NextGateway == len(e.Gateways) { // none has ever left
		e.NextGateway = 0
		for i := range e.Gateways {
			e.Gateways[i].Number = 0
		}
	}
}

// IsLeaving reports whether a gateway is to answer the commands that it has read, and then leave the layout, alone or with its entry point.
func (c *Cluster) IsLeaving(name Process) bool {
	gateway, ok := c.Gateway(name)
	entry, _ := c.Entry(name.Place())
	return ok && (gateway.Leaving || entry.Retiring)
}
