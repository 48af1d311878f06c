package check

import (
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// GatewayBound is the Go client's default AnswerTimeout, which is meant to outlast a gateway's own timeout.
	GatewayBound = 20 * time.Second
	// ClientBound covers a call's retries, its last attempt and the settling of that.
	ClientBound = 75 * time.Second
)

// checkErrors judges what needs no model: each call's code and time, and what the probes expected.
func (c *checker) checkErrors() {
	for _, call := range c.Calls {
		if !call.Final {
			c.count("calls")
			c.verdict.Counts["all calls"]++
			if call.isAnswered() {
				c.verdict.Counts["all calls answered"]++
			}
			c.count("answered " + call.Code)
			if call.S3 && call.Code == CodeOK {
				c.count("S3 " + call.Kind + "s")
			}
		}
		c.checkLimits(call)
		if !c.mayAnswer(call) {
			c.breach(trueErrors, "nothing that was done calls for this answer", call)
		}
		// A slow disk or link may draw out any call that makes progress.
		isTimed := !c.record.Untold || call.Expect == ExpectRefusal
		switch took := call.End - call.Start; {
		case took > ClientBound && isTimed, call.Gateway != "" && call.Expect == ExpectRefusal && took > GatewayBound:
			c.breach(boundedTime, "an answer took "+took.String(), call)
		case call.Final && call.Code != CodeOK:
			c.breach(durable, "reading back failed", call)
		case call.Expect == ExpectSuccess && !call.meetsExpectation():
			c.breach(carriesOn, "a call failed although all that it needs was running", call)
		case call.Expect == ExpectRefusal && !call.meetsExpectation():
			c.breach(needsMajority, "a call was not refused with an explicit error", call)
		case call.Expect != "":
			c.count("probes for " + call.Expect)
		}
	}
}

func (c *Call) meetsExpectation() bool {
	if c.Expect == ExpectRefusal {
		return c.Code == client.Unavailable || c.Code == client.Overloaded || c.Code == client.Unknown || c.Code == client.Full
	}
	return c.Expect == "" || c.Code == CodeOK || c.atQuota()
}

// mayAnswer never allows damaged, since no run destroys more than the protection covers.
func (c *checker) mayAnswer(call *Call) bool {
	switch call.Code {
	case CodeOK, codeLost, client.NotFound, client.Unavailable, client.Overloaded:
		return true
	case client.Full:
		return c.record.Untold && call.isWrite() && (c.QuotaBytes != 0 || !call.atQuota())
	case client.Conflict, client.Unknown:
		return call.isWrite()
	case CodeSendBytes:
		return call.isWrite() && call.Gateway != "" && (c.Writes[call.Write].Skip || c.Writes[call.Write].appends())
	case client.Denied:
		return call.Beyond
	case client.Invalid:
		return call.isWrite() && (call.Stale || c.Writes[call.Write].StolenKey)
	}
	return false
}
