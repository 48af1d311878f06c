package meter

import (
	"math"
	"regexp"
	"strconv"

	"github.com/tidewater-imaging/varve/lab/report"
)

const (
	// stagesName begins the series that Read keeps apart by their labels.
	stagesName   = "varve_stage_seconds"
	syncTimeName = stagesName + `_sum{stage="sync"}`
)

var stageSeries = regexp.MustCompile(`^` + stagesName + `_(count|sum|bucket)\{stage="(\w+)"(?:,le="([^"]+)")?\}$`)

func stagesOf(grown Values) (stages report.Stages) {
	for series, value := range grown {
		parts := stageSeries.FindStringSubmatch(series)
		if parts == nil {
			continue
		}
		stage := stages.At(parts[2])
		boundS, err := strconv.ParseFloat(parts[3], 64)
		switch kind := parts[1]; {
		case kind == "count":
			stage.Count = value
		case kind == "sum":
			stage.SumS = value
		case err == nil && !math.IsInf(boundS, 1):
			stage.WithinUs[int64(math.Round(boundS*1e6))] = value
		}
	}
	return stages
}
