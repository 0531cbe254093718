# Loaded by a parent that may call hosts. It shows a deploy what TLS hides of the gem pg and of
# Active Record. Only the parent's own objects are changed, and no class of theirs. See libraries.go.
module Forktree
  module Pools
    RESTING = '/dev/forktree/pools-rest'.freeze
    LOCK = /_advisory_lock(_shared)?\s*\(/in.freeze
    STATEMENTS = %i[exec query exec_params prepare exec_prepared].flat_map { |name| [name, :"async_#{name}", :"sync_#{name}"] } +
                 %i[send_query send_query_params send_prepare send_query_prepared]
    CHORES = %i[reap flush keep_alive prepopulate preconnect retire_old_connections].freeze

    Watched = Module.new

    # A deploy finds these in the snapshot. They are changed in place, so that no older verdict is left there.
    @locks = "forktree\0locks\0?".dup
    @pools = "forktree\0pools\0?".dup
    @out = ObjectSpace::WeakMap.new # whether each connection would next be used unchecked

    class << self
      def note(connection, out, texts = [])
        return if !Forktree.main? || (@cloned ||= !File.exist?(WARMUP))

        @out[connection] = out
        locked = texts.any? { |text| text.is_a?(String) && text.b.match?(LOCK) }
        @locks.setbyte(-1, (locked ? '-' : '+').ord) if locked || @locks.end_with?('?')
        @pools.setbyte(-1, verdict) until @pools.getbyte(-1) == verdict # another thread may come between
      rescue StandardError # no note is worth the program's call
        nil
      end

      def verdict
        (@out.keys.any? { |connection| @out[connection] && !connection.finished? } ? '-' : '+').ord
      end

      # Has what a class method returns in the parent extended by a module, which the method named by watcher gives.
      def watch(maker, name, watcher)
        maker.singleton_class.prepend(Module.new do
          module_eval <<~RUBY, __FILE__, __LINE__ + 1
            def #{name}(*)
              made = super
              Forktree.main? && File.exist?(Forktree::WARMUP) ? made.extend(Forktree::Pools.#{watcher}(made)) : made
            end
          RUBY
          ruby2_keywords name if respond_to?(:ruby2_keywords, true)
        end)
      end

      def connection_watcher(connection)
        note(connection, true)
        @connection_watcher ||= Forktree.before('Forktree::Pools.note(self, true, args)', *STATEMENTS.select { |name| connection.respond_to?(name) }).tap do |watcher|
          watcher.include Watched
          %i[close finish].each { |name| watcher.define_method(name) { super().tap { Pools.note(self, false) } } }
        end
      end

      # Active Record checks a connection that has come back before it lends that again.
      def pool_watcher(pool)
        @pool_watcher ||= Forktree.before('return if File.exist?(Forktree::Pools::RESTING)', *CHORES.select { |name| pool.respond_to?(name) }).tap do |watcher|
          watcher.define_method(:checkin) do |adapter|
            names = %i[@raw_connection @connection] & adapter.instance_variables
            connection = names.first && adapter.instance_variable_get(names.first)
            Pools.note(connection, false) if connection.respond_to?(:finished?) && connection.is_a?(Watched)
            super(adapter)
          end
        end
      end
    end

    name_of = Module.instance_method(:name)
    awaited = {
      'PG::Connection' => ->(defined) { watch(defined, :connect_start, :connection_watcher) },
      'ActiveRecord::ConnectionAdapters::ConnectionPool' => ->(defined) { watch(defined, :new, :pool_watcher) }
    }
    TracePoint.new(:end) { |event| awaited.delete(name_of.bind(event.self).call)&.call(event.self) }.enable
  end
end
