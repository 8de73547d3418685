// The shapes of the API's JSON bodies that the UI reads, and of the UI's own values.

type Signal = "metrics" | "traces" | "logs";
type JSONValue = string | number | boolean | null | JSONValue[] | { [key: string]: JSONValue };
type RecordRow = Record<string, JSONValue>;
type Child = Node | string | null | false | Child[];

interface TimeWindow { start: string; end: string }
interface Filter { field: string; op: string; value?: JSONValue }
interface Aggregate { op: string; field?: string; q?: number }
interface Query extends TimeWindow {
  snapshot?: string;
  signal: Signal;
  filter?: Filter[];
  group_by?: string[];
  step?: string;
  aggregates?: Aggregate[];
  order?: string;
  limit?: number;
  cursor?: string;
}
interface AggregateRow { time?: string; group?: RecordRow; values: (number | string | null)[] }
interface QueryResult { snapshot: string; rows: RecordRow[] | AggregateRow[]; next_cursor: string }

interface ServiceSeries { service: string; requests: number[]; errors: number[]; mean_latency_ms: number[]; logs: number[]; error_logs: number[] }
interface Overview { snapshot: string; start: string; step_seconds: number; services: ServiceSeries[] }

interface Gap { service: string; signal: Signal; complete: boolean; covered_through: string; lagging_sources: string[] | null; lag_seconds: number }
interface Evidence { signal: Signal; summary: string; query: Query; rows: RecordRow[] | AggregateRow[] }
interface Figure { signal: Signal; name: string; unit: string; baseline: number; current: number }
interface Cause {
  rank: number; service: string; kind: string; attributes: RecordRow | null; onset: string; score: number; summary: string;
  path: string[] | null; figures: Figure[] | null; evidence: Evidence[];
}
interface Investigation {
  id: string; snapshot: string; service?: string; current: TimeWindow; baseline: TimeWindow; verdict: string; summary: string;
  coverage: Gap[] | null; causes: Cause[] | null; gaps: string[] | null;
  ruled_out: { service: string; kind: string; attributes?: RecordRow; reason: string }[] | null;
}
interface InvestigationEntry { id: string; created_at: string; service?: string; current: TimeWindow; verdict: string; summary: string }

interface Stream {
  source: string; session: string; signal: Signal; services: string[] | null; sequence: number; watermark: string;
  watermark_kind: string; state: string; late_records: number;
}
interface ClusterStatus {
  epoch: number; sealed_at: string; pinned_only_bytes: number; snapshots: number; under_replicated: number;
  tiers: Record<string, { bytes: number; files: number }>;
  nodes: {
    name: string; up: boolean; draining: boolean; zone: string; roles: string[]; replicas: number; leaders: number;
    part_copies: number; disk_used_bytes: number; disk_capacity_bytes: number;
  }[];
  shards: { id: number; leader: string; voters: string[]; cut: number; flushed_index: number; reported_at: string }[];
}

/** Times in charts are Unix milliseconds. */
interface ChartSeries { label: string; style: string; points: [time: number, value: number | null][] }
interface ChartOptions {
  title: string;
  start: number;
  end: number;
  series: ChartSeries[];
  uncoveredFrom?: number;
  onset?: number;
  onSelect?: (start: number, end: number) => void;
}
