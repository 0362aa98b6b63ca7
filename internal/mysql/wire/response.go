package wire

import (
	"encoding/binary"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// maxErrorMessageSize is the size of a client library's buffer for the message.
const maxErrorMessageSize = 512

// nullMarker stands for NULL in a text row.
const nullMarker = 0xfb

// Completion is the content of the packet that ends a successful command.
type Completion struct {
	AffectedRows uint64
	LastInsertID uint64
	// Status holds mysql.SERVER_STATUS flags.
	Status       uint16
	WarningCount uint16
	Info         string
	StateChanges StateChanges
}

// WriteOK writes an OK packet.
func WriteOK(packets PacketWriter, completion Completion) error {
	return writeCompletion(packets, mysql.OK_HEADER, completion)
}

func writeCompletion(packets PacketWriter, header byte, completion Completion) error {
	hasChanges := len(completion.StateChanges) > 0
	if hasChanges {
		completion.Status |= mysql.SERVER_SESSION_STATE_CHANGED
	}
	payload := AppendLength(append(packets.BeginPacket(), header), completion.AffectedRows)
	payload = binary.LittleEndian.AppendUint16(AppendLength(payload, completion.LastInsertID), completion.Status)
	payload = binary.LittleEndian.AppendUint16(payload, completion.WarningCount)
	if completion.Info != "" || hasChanges {
		payload = AppendString(payload, completion.Info)
	}
	if hasChanges {
		payload = AppendString(payload, []byte(completion.StateChanges))
	}
	return packets.EndPacket(payload)
}

// WriteEnd writes the packet that follows the last row of a result set.
func WriteEnd(packets PacketWriter, capabilities Capabilities, completion Completion) error {
	if capabilities.Has(mysql.CLIENT_DEPRECATE_EOF) {
		return writeCompletion(packets, mysql.EOF_HEADER, Completion{Status: completion.Status, WarningCount: completion.WarningCount, StateChanges: completion.StateChanges})
	}
	payload := binary.LittleEndian.AppendUint16(append(packets.BeginPacket(), mysql.EOF_HEADER), completion.WarningCount)
	return packets.EndPacket(binary.LittleEndian.AppendUint16(payload, completion.Status))
}

// WriteError writes an error packet. It may take the place of a row.
func WriteError(packets PacketWriter, failure *sqlerror.Error) error {
	payload := binary.LittleEndian.AppendUint16(append(packets.BeginPacket(), mysql.ERR_HEADER), failure.Number)
	payload = append(append(payload, '#'), (failure.SQLState + "HY000")[:5]...)
	return packets.EndPacket(append(payload, failure.Message[:min(len(failure.Message), maxErrorMessageSize)]...))
}

// WriteLocalFileRequest asks the client for the file of LOAD DATA LOCAL.
func WriteLocalFileRequest(packets PacketWriter, name string) error {
	return packets.EndPacket(append(append(packets.BeginPacket(), mysql.LocalInFile_HEADER), name...))
}

// WritePrepared writes the response to COM_STMT_PREPARE. A parameter beyond parameterTypes is a string.
func WritePrepared(packets PacketWriter, capabilities Capabilities, statementID uint32, parameterCount int, parameterTypes []Type, fields []*Field, status uint16) error {
	payload := binary.LittleEndian.AppendUint32(append(packets.BeginPacket(), mysql.OK_HEADER), statementID)
	payload = binary.LittleEndian.AppendUint16(payload, uint16(len(fields)))
	payload = binary.LittleEndian.AppendUint16(payload, uint16(parameterCount))
	if err := packets.EndPacket(append(payload, 0, 0, 0)); err != nil {
		return err
	}
	parameter := &Field{Name: "?", Type: TypeVarChar, Charset: defaultCollation}
	parameters := make([]*Field, parameterCount)
	for index := range parameters {
		if parameters[index] = parameter; index < len(parameterTypes) && parameterTypes[index] != TypeVarChar {
			parameters[index] = &Field{Name: "?", Type: parameterTypes[index], Charset: binaryCollation}
		}
	}
	if err := writeDefinitions(packets, capabilities, parameters, status); err != nil {
		return err
	}
	return writeDefinitions(packets, capabilities, fields, status)
}

// WriteFieldList writes the response to COM_FIELD_LIST.
func WriteFieldList(packets PacketWriter, capabilities Capabilities, fields []*Field, status uint16) error {
	for _, field := range fields {
		if err := packets.EndPacket(append(appendDefinition(packets.BeginPacket(), field), nullMarker)); err != nil {
			return err
		}
	}
	return WriteEnd(packets, capabilities, Completion{Status: status})
}

func writeDefinitions(packets PacketWriter, capabilities Capabilities, fields []*Field, status uint16) error {
	for _, field := range fields {
		if err := packets.EndPacket(appendDefinition(packets.BeginPacket(), field)); err != nil {
			return err
		}
	}
	if len(fields) == 0 || capabilities.Has(mysql.CLIENT_DEPRECATE_EOF) {
		return nil
	}
	return WriteEnd(packets, capabilities, Completion{Status: status})
}

func appendDefinition(payload []byte, field *Field) []byte {
	for _, name := range [...]string{"def", field.Database, field.Table, field.OrgTable, field.Name, field.OrgName} {
		payload = AppendString(payload, name)
	}
	protocolType := protocolTypes[field.Type]
	payload = binary.LittleEndian.AppendUint16(append(payload, 0x0c), uint16(field.Charset))
	payload = append(binary.LittleEndian.AppendUint32(payload, field.ColumnLength), protocolType.code)
	payload = binary.LittleEndian.AppendUint16(payload, protocolType.flags|uint16(field.Flags))
	return append(payload, byte(field.Decimals), 0, 0)
}

// ResultEncoder writes the result sets of one statement, but not the packet that ends the last one.
type ResultEncoder struct {
	Packets      PacketWriter
	Capabilities Capabilities
	// Binary selects the row format of prepared statements.
	Binary bool
	Status uint16
	// Started is true once a packet of the result set has been written.
	Started bool
	fields  []*Field
	// RowCount is the number of rows in all result sets so far.
	RowCount uint64
	// isRelaying is true within a relayed result set, whose rows follow pendingHeaderCount further packets.
	isRelaying         bool
	pendingHeaderCount uint64
}

// IsBinary reports whether floating-point values reach the client as bits, so that their text must not be rounded.
func (e *ResultEncoder) IsBinary() bool { return e.Binary }

// EndResultSet ends the result set, if one has started, and announces a further result.
func (e *ResultEncoder) EndResultSet() error {
	if !e.Started {
		return nil
	}
	e.Started = false
	return WriteEnd(e.Packets, e.Capabilities, Completion{Status: e.Status | mysql.SERVER_MORE_RESULTS_EXISTS})
}

// StatusOutputParameters is SERVER_PS_OUT_PARAMS, which marks the result set with the OUT parameters of a prepared CALL.
const StatusOutputParameters = 0x1000

// AcceptsOutputParameters reports whether the client expects a result set with StatusOutputParameters.
func (e *ResultEncoder) AcceptsOutputParameters() bool {
	return e.Capabilities.Has(mysql.CLIENT_PS_MULTI_RESULTS)
}

// BeginOutputParameters gives the next result set StatusOutputParameters.
func (e *ResultEncoder) BeginOutputParameters() error {
	err := e.EndResultSet()
	e.Status |= StatusOutputParameters
	return err
}

// WriteFields starts a result set. A stored procedure may return several.
func (e *ResultEncoder) WriteFields(fields []*Field) error {
	if err := e.EndResultSet(); err != nil {
		return err
	}
	e.fields, e.Started = fields, true
	if err := e.Packets.EndPacket(AppendLength(e.Packets.BeginPacket(), uint64(len(fields)))); err != nil {
		return err
	}
	return writeDefinitions(e.Packets, e.Capabilities, fields, e.Status)
}

// WriteRow writes one row, whose values are in MySQL's text form.
func (e *ResultEncoder) WriteRow(row []Value) (err error) {
	e.RowCount++
	payload := e.Packets.BeginPacket()
	if e.Binary {
		if payload, err = appendBinaryRow(payload, e.fields, row); err != nil {
			return err
		}
		return e.Packets.EndPacket(payload)
	}
	for _, value := range row {
		if value.IsNull() {
			payload = append(payload, nullMarker)
		} else {
			payload = AppendString(payload, value.Text)
		}
	}
	return e.Packets.EndPacket(payload)
}
