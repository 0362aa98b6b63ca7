package binder

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// MySQL's error numbers.
const (
	unsupportedByEngine       = 1031
	badTable                  = 1051
	ambiguousColumn           = 1052
	columnNotGrouped          = 1055
	wrongGroupKey             = 1056
	duplicateColumn           = 1060
	duplicateTable            = 1066
	targetTableRead           = 1093
	noTablesUsed              = 1096
	columnSpecifiedTwice      = 1110
	invalidAggregate          = 1111
	wrongValueCount           = 1136
	cannotReopenTable         = 1137
	columnNotAggregated       = 1140
	differentColumnCounts     = 1222
	illegalReference          = 1247
	tableInGlobalOrder        = 1250
	illegalCollationMix       = 1271
	targetNotUpdatable        = 1288
	invalidCharacterString    = 1300
	undeclaredVariable        = 1327
	columnNotUpdatable        = 1348
	columnListMismatch        = 1353
	invalidView               = 1356
	illegalNumber             = 1367
	severalTablesOfView       = 1393
	joinViewWithoutColumnList = 1394
	deleteFromJoinView        = 1395
	viewPreventsWrite         = 1443
	targetNotInsertable       = 1471
	keyUpdateConflict         = 1706
	aggregateInSetOrder       = 3028
	aggregateInPlainOrder     = 3029
	sortColumnNotSelected     = 3065
	sortAggregateNotSelected  = 3066
	generatedColumnAssigned   = 3105
	invalidJSONPath           = 3143
	unresolvedTableLock       = 3568
	duplicateTableLock        = 3569
	recursionWithoutUnion     = 3573
	recursionWithoutSeed      = 3574
	aggregateInRecursion      = 3575
	forbiddenRecursiveJoin    = 3576
	misplacedRecursiveTable   = 3577
	unknownWindow             = 3579
	circularWindow            = 3580
	dependentWindowPartitions = 3581
	inheritedWindowFrame      = 3582
	redefinedWindowOrder      = 3583
	illegalFrameStart         = 3584
	illegalFrameEnd           = 3585
	duplicateWindow           = 3591
	positionInWindow          = 3592
	misplacedWindow           = 3593
	misplacedWindowAlias      = 3594
	tooManyGroupingArguments  = 3601
	groupingOfOtherValue      = 3602
	defaultOfExpression       = 3773
	emptyValuesRow            = 3942
	defaultInValuesQuery      = 3943
	recursionInIntersection   = 4114
)

// failure carries an error through the recursive descent to catchFailure.
type failure struct{ err error }

func fail(number uint16, format string, arguments ...any) {
	panic(failure{sqlerror.New(number, format, arguments...)})
}

func failOnError(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// must returns result, or fails with err.
func must[T any](result T, err error) T {
	failOnError(err)
	return result
}

func refuse(feature string) { panic(failure{sqlerror.NewUnsupported("%s", feature)}) }

func refuseIf(condition bool, feature string) {
	if condition {
		refuse(feature)
	}
}

// catchFailure returns the error with which body failed, or nil.
func catchFailure(body func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case failure:
			err = recovered.err
		default:
			panic(recovered)
		}
	}()
	body()
	return nil
}

// deferFailure sets DeferredError, unless the statement already has one.
func (b *binder) deferFailure(number uint16, format string, arguments ...any) {
	if b.DeferredError == nil {
		b.DeferredError = sqlerror.New(number, format, arguments...)
	}
}

func failDuplicateTable(name string) { fail(duplicateTable, "Not unique table/alias: '%s'", name) }

func failValueCount(rowNumber int) {
	fail(wrongValueCount, "Column count doesn't match value count at row %d", rowNumber)
}

// NewReopenError returns the error for the second use of a temporary table in one statement.
func NewReopenError(name string) error {
	return sqlerror.New(cannotReopenTable, "Can't reopen table: '%s'", name)
}

// NewInvalidViewError returns the error that hides what is wrong within the definition of view.
func NewInvalidViewError(view *catalog.Object) error {
	return sqlerror.New(invalidView, "View '%s.%s' references invalid table(s) or column(s) or function(s) or definer/invoker of view lack rights to use them",
		view.Database, view.Name)
}
