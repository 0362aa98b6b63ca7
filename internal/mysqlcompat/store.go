package mysqlcompat

import (
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/binaryjson"
	"github.com/transload/transload/internal/rowcodec/scalar"
	"github.com/transload/transload/internal/sqlerror"
)

// loss tells how a value changed when it was converted to a column's type.
type loss uint8

const (
	lossNone loss = iota
	// lossInsignificant is rounding or the removal of trailing spaces. It is only a note.
	lossInsignificant
	lossOutOfRange
	lossTruncated
	lossTooLong
	lossIncorrect
)

// Destination is a column that a statement assigns.
type Destination struct {
	Table  string
	Column *catalog.Column
	// RowNumber counts the statement's rows from 1.
	RowNumber int
	// Strict turns an adjusted value into an error instead of a warning.
	Strict bool
}

// Store converts a value of type t to a cell of the destination, by MySQL's rules for assignment. NULL stays NULL.
// The cell may alias value.
func Store(ctx *sql.Context, destination Destination, value any, t sql.Type) (rowcodec.Value, error) {
	if value == nil {
		return nil, nil
	}
	cell, loss, err := convertForColumn(ctx, nil, &destination.Column.Type, value, t)
	if err != nil {
		return nil, convertJSONError(err, destination.Table+"."+destination.Column.Name)
	}
	if loss == lossNone {
		return cell, nil
	}
	switch problem := describeLoss(ctx, destination, loss, value, t); {
	case loss == lossInsignificant:
		Note(ctx, problem)
	case destination.Strict:
		return nil, problem
	default:
		Warn(ctx, problem)
	}
	return cell, nil
}

func describeLoss(ctx *sql.Context, destination Destination, loss loss, value any, t sql.Type) *sqlerror.Error {
	kind, name, row := destination.Column.Type.Kind, destination.Column.Name, destination.RowNumber
	text, _ := appendText(ctx, nil, value, t)
	switch {
	case kind.IsTemporal() && (destination.Strict || loss == lossInsignificant):
		typeName := map[catalog.Kind]string{catalog.KindDate: "date", catalog.KindTime: "time"}[kind]
		if typeName == "" {
			typeName = "datetime"
		}
		return sqlerror.New(sqlerror.IncorrectValue, "Incorrect %s value: '%.128s' for column '%s' at row %d", typeName, text, name, row)
	case loss == lossOutOfRange:
		return sqlerror.New(sqlerror.OutOfRange, "Out of range value for column '%s' at row %d", name, row)
	case loss == lossTooLong && destination.Strict:
		return sqlerror.New(sqlerror.DataTooLong, "Data too long for column '%s' at row %d", name, row)
	case loss == lossIncorrect && !kind.IsTemporal():
		typeName := "integer"
		if kind == catalog.KindDecimal {
			typeName = "decimal"
		} else if kind.IsText() {
			typeName, text = "string", []byte(strconv.QuoteToASCII(string(text[:min(len(text), 32)])))
			text = text[1 : len(text)-1]
		}
		return sqlerror.New(sqlerror.IncorrectColumnValue, "Incorrect %s value: '%.128s' for column '%s' at row %d", typeName, text, name, row)
	}
	return sqlerror.New(sqlerror.DataTruncated, "Data truncated for column '%s' at row %d", name, row)
}

// convertForColumn appends the cell that MySQL stores outside strict mode for a value that is not NULL.
func convertForColumn(ctx *sql.Context, dst []byte, column *catalog.Type, value any, t sql.Type) (cell []byte, result loss, err error) {
	switch column.Kind {
	case catalog.KindTinyInt, catalog.KindSmallInt, catalog.KindMediumInt, catalog.KindInt, catalog.KindBigInt:
		cell, result = storeInteger(dst, column, value, t)
	case catalog.KindFloat, catalog.KindDouble:
		cell, result = storeFloat(dst, column, value, t)
	case catalog.KindDecimal:
		return storeDecimal(dst, column, value, t)
	case catalog.KindBit:
		cell, result = storeBit(dst, column, value, t)
	case catalog.KindYear:
		cell, result = storeYear(dst, column, value, t)
	case catalog.KindTime:
		cell, result = storeTime(ctx, dst, column, value, t)
	case catalog.KindDate, catalog.KindDateTime, catalog.KindTimestamp:
		cell, result = storeDateTime(ctx, dst, column, value, t)
	case catalog.KindEnum, catalog.KindSet:
		return storeLabels(ctx, dst, column, value, t)
	case catalog.KindJSON:
		cell, err = storeJSON(ctx, dst, value, t)
	case catalog.KindGeometry:
		cell, err = storeGeometry(ctx, dst, column, value)
	case catalog.KindVector:
		err = sqlerror.NewUnsupported("writing a VECTOR column")
	default:
		return storeString(ctx, dst, column, value, t)
	}
	return cell, result, err
}

var lossBySyntax = [...]loss{numberComplete: lossNone, numberWithSuffix: lossTruncated, numberAbsent: lossIncorrect}

// convertToInteger rounds a DOUBLE half to even and any other number half away from zero, as MySQL does.
func convertToInteger(value any, t sql.Type) (integer, loss) {
	if number, ok := asInteger(value); ok {
		return number, lossNone
	}
	decimal, syntax := convertToDecimal(value, t)
	switch value.(type) {
	case float32, float64:
		decimal, _ = parseNumberPrefix(strconv.FormatFloat(toDouble(nil, value, t), 'f', 0, 64))
	}
	number, fits := roundToInteger(decimal)
	if !fits {
		return number, lossOutOfRange
	}
	return number, lossBySyntax[syntax]
}

func storeInteger(dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss) {
	number, result := convertToInteger(value, t)
	if minimum, maximum := rowcodec.GetIntegerRange(column); number.compare(newSigned(minimum)) < 0 {
		number, result = newSigned(minimum), lossOutOfRange
	} else if number.compare(newUnsigned(maximum)) > 0 {
		number, result = newUnsigned(maximum), lossOutOfRange
	}
	return rowcodec.AppendUint(dst, column, number.bits), result
}

func storeFloat(dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss) {
	number, result := toDouble(nil, value, t), lossNone
	if classify(t) == classString {
		if _, syntax := convertToDecimal(value, t); syntax != numberComplete {
			result = lossTruncated
		}
	}
	maximum := math.MaxFloat64
	if column.Kind == catalog.KindFloat {
		maximum = math.MaxFloat32
	}
	if column.Precision != 0 {
		unit, whole := math.Pow10(column.Scale), math.Floor(number)
		number = whole + math.RoundToEven((number-whole)*unit)/unit
		maximum = min(maximum, math.Pow10(column.Precision-column.Scale)-1/unit)
	}
	minimum := -maximum
	if column.Unsigned {
		minimum = 0
	}
	if number < minimum || number > maximum {
		number, result = max(min(number, maximum), minimum), lossOutOfRange
	}
	return rowcodec.AppendFloat(dst, column, number), result
}

func storeDecimal(dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss, error) {
	decimal, syntax := convertToDecimal(value, t)
	result := lossNone
	if syntax != numberComplete {
		result = lossIncorrect
	}
	if column.Unsigned && decimal.Sign() < 0 {
		decimal, result = new(apd.Decimal), lossOutOfRange
	}
	var buffer [scalar.MaxDecimalPrecision]byte
	cell, isRounded, err := scalar.AppendDecimal(dst, decimal.Append(buffer[:0], 'e'), column.Precision, column.Scale)
	if errors.Is(err, scalar.ErrRange) {
		limit := apd.New(1, int32(column.Precision-column.Scale))
		if _, err = decimalContext.Sub(limit, limit, apd.New(1, -int32(column.Scale))); err != nil {
			return nil, lossNone, err
		}
		limit.Negative = decimal.Negative
		cell, _, err = scalar.AppendDecimal(dst, limit.Append(nil, 'f'), column.Precision, column.Scale)
		return cell, lossOutOfRange, err
	}
	if isRounded && result == lossNone {
		result = lossInsignificant
	}
	return cell, result, err
}

func storeBit(dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss) {
	var number uint64
	fits := true
	switch value := value.(type) {
	case string:
		number, fits = decodeBigEndian(viewBytes(value))
	case []byte:
		number, fits = decodeBigEndian(value)
	default:
		rounded, _ := convertToInteger(value, t)
		number = rounded.bits
	}
	if maximum := uint64(math.MaxUint64) >> (64 - column.Length); !fits || number > maximum {
		return rowcodec.AppendUint(dst, column, maximum), lossTooLong
	}
	return rowcodec.AppendUint(dst, column, number), lossNone
}

func storeYear(dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss) {
	const firstYear, lastYear = 1901, 2155
	if instant, ok := value.(time.Time); ok {
		value = newDateTime(instant).Year
	}
	number, result := convertToInteger(value, t)
	year := number.bits
	text, isText := value.(string)
	if result != lossIncorrect && year < 100 && (year != 0 || isText && len(text) != len("0000")) {
		year = uint64(expandYear(int(year)))
	}
	if year != 0 && (year < firstYear || year > lastYear) {
		year, result = 0, lossOutOfRange
	}
	return rowcodec.AppendUint(dst, column, year), result
}

func storeTime(ctx *sql.Context, dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss) {
	duration, syntax := toTime(ctx, value, t)
	result := lossBySyntax[syntax]
	if unit := rowcodec.GetScaleUnit(column.Scale); GetState(ctx).Mode.TruncateFraction {
		duration = duration.Truncate(unit)
	} else {
		duration = duration.Round(unit)
	}
	if duration.Abs() > scalar.MaxTime {
		duration, result = max(min(duration, scalar.MaxTime), -scalar.MaxTime), lossOutOfRange
	}
	return rowcodec.AppendTime(dst, column, duration), result
}

func storeDateTime(ctx *sql.Context, dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss) {
	state := GetState(ctx)
	input, ok := toDateTime(ctx, value, t)
	fields, isTimestamp := input.DateTime, column.Kind == catalog.KindTimestamp
	switch {
	case !ok:
		return rowcodec.AppendZero(dst, column), lossIncorrect
	case fields.IsZero():
		ok = !state.Mode.NoZeroDate
	case fields.Month == 0 || fields.Day == 0:
		ok = !state.Mode.NoZeroInDate && !isTimestamp
	case !fields.IsValidDate():
		ok = state.Mode.AllowInvalidDates && !isTimestamp
	default:
		if fields.Microsecond != 0 && !state.Mode.TruncateFraction {
			fields = scalar.NewDateTime(fields.ToTime(time.UTC).Round(rowcodec.GetScaleUnit(column.Scale)))
		}
		if ok = fields.IsInRange(); isTimestamp {
			instant := fields.ToTime(state.Location)
			// A wall-clock time that daylight saving skips does not survive the round trip.
			ok = instant.Unix() >= 1 && instant.Unix() <= math.MaxInt32 && scalar.NewDateTime(instant) == fields
			fields = scalar.NewDateTime(instant.UTC())
		}
	}
	if !ok {
		return rowcodec.AppendZero(dst, column), lossOutOfRange
	}
	result := lossNone
	if input.hasSuffix {
		result = lossTruncated
	} else if column.Kind == catalog.KindDate && getTimeOfDay(fields) != 0 {
		result = lossInsignificant
	}
	return rowcodec.AppendDateTime(dst, column, fields), result
}

func storeJSON(ctx *sql.Context, dst []byte, value any, t sql.Type) ([]byte, error) {
	switch value := value.(type) {
	case sql.JSONWrapper:
		encoded, err := EncodeJSON(ctx, value)
		return append(dst, encoded...), err
	case string:
		return binaryjson.Parse(dst, viewBytes(value))
	case []byte:
		if isBinaryType(t) {
			return nil, sqlerror.New(3144, "Cannot create a JSON value from a string with CHARACTER SET 'binary'.")
		}
		return binaryjson.Parse(dst, value)
	}
	return nil, &binaryjson.SyntaxError{Cause: "not a JSON text, may need CAST"}
}

func storeGeometry(ctx *sql.Context, dst []byte, column *catalog.Type, value any) ([]byte, error) {
	names := []string{"", "point", "linestring", "polygon", "multipoint", "multilinestring", "multipolygon", "geomcollection"}
	converted, _, err := types.GeometryType{}.Convert(ctx, value)
	if geometry, ok := converted.(types.GeometryValue); ok && err == nil {
		encoded := geometry.Serialize()
		if _, _, kind, err := types.DeserializeEWKBHeader(encoded); err == nil && int(kind) < len(names) &&
			(column.GeometryName == "geometry" || column.GeometryName == names[kind]) {
			return append(dst, encoded...), nil
		}
	}
	return nil, sqlerror.New(1416, "Cannot get geometry object from data you send to the GEOMETRY field")
}
