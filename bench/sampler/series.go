package sampler

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"time"
)

// FileSuffix ends the name of a file of samples.
const FileSuffix = ".samples.gz"

// Sample is the state of a process and its machine at one time.
type Sample struct {
	Time   time.Time          `json:"time"`
	Values map[string]float64 `json:"values"`
	// GoroutineCounts is by call site. Most samples lack it.
	GoroutineCounts map[string]int `json:"goroutines"`
}

// seriesFile has one JSON object for each sample, and is readable while it grows.
type seriesFile struct {
	file       *os.File
	compressor *gzip.Writer
}

func createSeriesFile(path string) (seriesFile, error) {
	file, err := os.Create(path)
	return seriesFile{file, gzip.NewWriter(file)}, err
}

func (f seriesFile) append(sample Sample) error {
	return errors.Join(json.NewEncoder(f.compressor).Encode(sample), f.compressor.Flush())
}

// close ignores errors, since append has flushed every sample.
func (f seriesFile) close() { _, _ = f.compressor.Close(), f.file.Close() }

// Series is the samples of one process, in order of time.
type Series []Sample

// ReadSeries reads a file that Target.Record has written, or is still writing.
func ReadSeries(path string) (series Series, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	input, err := gzip.NewReader(file)
	for decoder := json.NewDecoder(input); err == nil; {
		var sample Sample
		if err = decoder.Decode(&sample); err == nil {
			series = append(series, sample)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return series, err
}

// SelectInterval returns the samples from start to end.
func (s Series) SelectInterval(start, end time.Time) Series {
	return slices.DeleteFunc(slices.Clone(s), func(sample Sample) bool { return sample.Time.Before(start) || sample.Time.After(end) })
}

// ComputeIncrease returns the growth of a counter. It omits an interval in which a restart has reset the counter.
func (s Series) ComputeIncrease(name string) (increase float64) {
	previous, hasPrevious := 0.0, false
	for _, sample := range s {
		if value, exists := sample.Values[name]; exists {
			if hasPrevious {
				increase += max(0, value-previous)
			}
			previous, hasPrevious = value, true
		}
	}
	return increase
}

// ComputeRate returns the growth of a counter for each second, or 0 for fewer than two samples.
func (s Series) ComputeRate(name string) float64 {
	if len(s) < 2 {
		return 0
	}
	return s.ComputeIncrease(name) / s[len(s)-1].Time.Sub(s[0].Time).Seconds()
}

// ComputeMean returns the mean of a gauge, which counts as 0 in a sample that lacks it.
func (s Series) ComputeMean(name string) (mean float64) {
	for _, sample := range s {
		mean += sample.Values[name] / float64(len(s))
	}
	return mean
}

// FindPeak returns the largest value of a gauge.
func (s Series) FindPeak(name string) (peak float64) {
	for _, sample := range s {
		peak = max(peak, sample.Values[name])
	}
	return peak
}

// ComputeMeanGoroutineCounts returns the mean number of goroutines at each call site, among the samples that have the stacks.
func (s Series) ComputeMeanGoroutineCounts() map[string]float64 {
	s = slices.DeleteFunc(slices.Clone(s), func(sample Sample) bool { return sample.GoroutineCounts == nil })
	means := map[string]float64{}
	for _, sample := range s {
		for site, count := range sample.GoroutineCounts {
			means[site] += float64(count) / float64(len(s))
		}
	}
	return means
}
