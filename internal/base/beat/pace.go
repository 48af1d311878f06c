package beat

import "time"

const (
	// A crowd makes the beat of a gateway that is short of cores longer than usual, by this for each request.
	perRequestAtFullStrain = 300 * time.Microsecond
	// MostBeats bounds a beat, in usual ones.
	MostBeats = 4
	// From fullRate requests a second, messages of their own would keep several cores busy, and the beat is the usual one.
	fullRate = 4000
	// A beat is worth so long for each request under way beyond the first few: if the rate is high, and if the cluster queues.
	// A few jobs that ask in a loop would else wait for company that never comes.
	fewRequests                    = 4
	perRequest, perRequestInAQueue = 100 * time.Microsecond, 500 * time.Microsecond
)

// Load is what a gateway knows of one kind of request.
type Load struct {
	PerSecond, UnderWay int
	// Queue is how long its batches wait behind others, anywhere in the cluster.
	Queue time.Duration
	// Strain is how short of cores the gateway itself is, from 0 to 1.
	Strain float64
}

// Length chooses a beat, from a quarter of the usual one to MostBeats of it. It is 0 while requests are few and nothing is
// short, however far away the stores and leaders are.
//
// Most costs go by the batch, so twice the beat about halves a queue. A request waits for half a beat, and the sum of its
// waits is then least where the beat is twice the queue. Past twice the usual beat the saving is small, so that is for overload.
func Length(usual time.Duration, l Load) time.Duration {
	company := time.Duration(l.UnderWay - fewRequests)
	forRate := min(usual*time.Duration(min(l.PerSecond, fullRate))/fullRate, company*perRequest)
	forQueue := min(max(min(2*l.Queue, 2*usual), l.Queue), MostBeats*usual, company*perRequestInAQueue)
	// A gateway whose own cores are all in use sees little of a queue, since its quickest batches still slip through.
	atFullStrain := max(min(usual, usual*time.Duration(l.UnderWay-1)/fewRequests), min(3*usual, company*perRequestAtFullStrain))
	forStrain := time.Duration(l.Strain * float64(atFullStrain))
	return step(usual, max(forRate, forQueue, forStrain))
}
