package leaseflow

import (
	"context"
	"time"
)

// ServeNames has a client that has made no call yet find its addresses by ips.
func ServeNames(c *Client, ips func() []string) {
	for _, h := range c.hosts {
		h.lookUp = func(context.Context, string) ([]string, error) { return ips(), nil }
	}
}

// LookUpNow does what a call does once the interval has passed, and waits for that.
func LookUpNow(c *Client) {
	h := c.hosts[0]
	h.mutex.Lock()
	h.lookedUpAt = time.Now().Add(-lookupInterval)
	h.mutex.Unlock()
	h.pick(0)
	h.mutex.Lock()
	lookup := h.lookup
	h.mutex.Unlock()
	if lookup != nil {
		<-lookup.done
	}
}
