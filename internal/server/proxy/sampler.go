package proxy

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/plancache"
)

const (
	// MaxDigestCount bounds the distinct statements of a node, and of the report.
	MaxDigestCount    = 10_000
	maxSampleSize     = 64 << 10
	maxPendingSamples = 128
	// The interval between the samples of a statement doubles from minSampleInterval to maxSampleInterval.
	minSampleInterval = 2 * time.Second
	maxSampleInterval = 15 * time.Minute
)

// SampledVariables are the session variables under which a sample is repeated.
var SampledVariables = []string{"sql_mode", "time_zone", "div_precision_increment", "group_concat_max_len"}

// Digest is a result of plancache.ComputeDigest.
type Digest uint64

// Sample is a statement that has succeeded on the source. Text has literals in place of parameters.
type Sample struct {
	Digest    Digest            `json:"digest"`
	Text      []byte            `json:"text"`
	Database  string            `json:"database"`
	Account   accounts.Name     `json:"account"`
	Variables map[string]string `json:"variables"`
	// NoBackslashEscapes may come from the source's global sql_mode, which Variables lacks.
	NoBackslashEscapes bool          `json:"no_backslash_escapes"`
	HasRole            bool          `json:"has_role"`
	Duration           time.Duration `json:"duration"`
	// IgnoresSpace is true if the client has logged in with CLIENT_IGNORE_SPACE.
	IgnoresSpace bool `json:"ignores_space"`
}

// GetSQLMode returns the sql_mode of the sample's session. globalMode is that of the source.
func (s *Sample) GetSQLMode(globalMode string) string {
	if sqlMode, isChanged := s.Variables["sql_mode"]; isChanged {
		return sqlMode
	} else if s.IgnoresSpace {
		return strings.TrimPrefix(globalMode+",IGNORE_SPACE", ",")
	}
	return globalMode
}

// sampler collects the statements of a node for one rehearsal. A statement costs a lookup and an addition, unless it is sampled.
type sampler struct {
	shadowValidationID uint64
	// entries maps a Digest to its *digestEntry.
	entries    sync.Map
	entryCount atomic.Int64
	pending    chan Sample
}

type digestEntry struct {
	executionCount atomic.Uint64
	firstTime      time.Time
	// nextSampleAge is measured from firstTime.
	nextSampleAge atomic.Int64
}

// countExecution reports whether the caller must add a sample.
func (s *sampler) countExecution(digest Digest, canSample bool) bool {
	value, exists := s.entries.Load(digest)
	if !exists {
		if s.entryCount.Add(1) > MaxDigestCount {
			return false
		}
		value, _ = s.entries.LoadOrStore(digest, &digestEntry{firstTime: time.Now()})
	}
	entry := value.(*digestEntry)
	entry.executionCount.Add(1)
	age, dueAge := time.Since(entry.firstTime), entry.nextSampleAge.Load()
	return canSample && int64(age) >= dueAge && len(s.pending) < cap(s.pending) &&
		entry.nextSampleAge.CompareAndSwap(dueAge, int64(age+min(max(age, minSampleInterval), maxSampleInterval)))
}

// takeSamples returns what the node has collected since the last call. A new shadowValidationID starts over.
func (p *Proxy) takeSamples(shadowValidationID uint64) (samples []Sample, executionCounts map[Digest]uint64) {
	current := p.sampler.Load()
	if current == nil || current.shadowValidationID != shadowValidationID {
		p.sampler.Store(&sampler{shadowValidationID: shadowValidationID, pending: make(chan Sample, maxPendingSamples)})
		return nil, nil
	}
	executionCounts = map[Digest]uint64{}
	for digest, entry := range current.entries.Range {
		if count := entry.(*digestEntry).executionCount.Swap(0); count > 0 {
			executionCounts[digest.(Digest)] = count
		}
	}
	for {
		select {
		case sample := <-current.pending:
			samples = append(samples, sample)
		default:
			return samples, executionCounts
		}
	}
}

// sampleStatement follows a successful statement on the source. execution is the COM_STMT_EXECUTE of statement, or
// the COM_QUERY if statement is nil.
func (s *Session) sampleStatement(found *analyzedCommand, statement *preparedStatement, execution []byte, start time.Time) {
	current := s.proxy.sampler.Load()
	canSample := len(execution) <= maxSampleSize && len(s.tracked.temporaryTables) == 0 &&
		(statement == nil || !statement.hasLongData && statement.settings == nil && len(statement.text) <= maxSampleSize)
	if current == nil || s.side != Source || !found.isShadowValidated() {
		return
	}
	if found.digest == 0 {
		found.digest = Digest(plancache.ComputeDigest(found.text, s.getMode()))
	}
	if !current.countExecution(found.digest, canSample) {
		return
	}
	sample := Sample{
		Digest: found.digest, Database: s.database, Account: s.login.Account, Variables: map[string]string{},
		NoBackslashEscapes: s.getMode().NoBackslashEscapes, HasRole: s.tracked.hasRole, Duration: time.Since(start),
		IgnoresSpace: s.login.Capabilities.Has(mysql.CLIENT_IGNORE_SPACE),
	}
	for _, name := range SampledVariables {
		if value, isChanged := s.source.changedVariables[name]; isChanged {
			sample.Variables[name] = value
		}
	}
	if statement == nil {
		sample.Text = append(sample.Text, execution[1:]...)
	} else if values, err := (&wire.Parameters{Count: statement.parameterCount}).Decode(execution[statementHeaderSize:]); err == nil {
		sample.Text = interpolateParameters(statement.text, values, s.getMode())
	} else {
		return
	}
	select {
	case current.pending <- sample:
	default:
	}
}

func interpolateParameters(text string, values []wire.Value, mode lexer.Mode) (result []byte) {
	scanner, copiedSize := lexer.NewLexer(text, mode), 0
	for token := scanner.Next(); token.Kind != lexer.End && len(values) > 0; token = scanner.Next() {
		if token.Is("?") {
			result = fmt.Appendf(result, "%s %s ", text[copiedSize:token.Offset], formatParameter(values[0], mode))
			copiedSize, values = token.EndOffset(), values[1:]
		}
	}
	return append(result, text[copiedSize:]...)
}

func formatParameter(value wire.Value, mode lexer.Mode) string {
	switch {
	case value.IsNull():
		return "NULL"
	case value.Type.IsSigned() || value.Type.IsUnsigned() || value.Type.IsFloat():
		return string(value.Text)
	case value.Type.IsBinary() || !utf8.Valid(value.Text):
		return fmt.Sprintf("X'%x'", value.Text)
	}
	return quoteString(string(value.Text), mode)
}
