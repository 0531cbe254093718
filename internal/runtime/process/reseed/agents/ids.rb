# Loaded by a parent that may call hosts. It notes where the program's own code makes an id,
# and says on a signal which of those ids it still holds. See ids.go.
module Forktree
  module IDs
    LIBRARY = %r{\A<|\A/forktree/|/gems/|/lib/ruby/|/vendor/}.freeze
    # A gem for locks is told by its name and its file's.
    LOCKS = %r{/gems/(?!.*/gems/).*(?<![a-z])(red|sher)?(locks?|leases?|mutex|semaphores?|leader|election)(?![a-z])}.freeze
    @looks = 1000 # each costs a stack trace
    @made = {}    # by process and site: a count, and the id's start in numbers, in which no search finds it

    def self.note(id)
      return unless Forktree.main? && @looks > 0 && (@looks = File.exist?(WARMUP) ? @looks - 1 : 0) > 0

      frames = caller_locations(2).map { |frame| [frame.absolute_path || frame.path || '<', frame.lineno] }
      return if id.size < 8 || (frames[0][0].match?(LIBRARY) && !frames[0][0].match?(LOCKS))

      site = (frames.first(1) + frames.reject { |file, _| file.match?(LIBRARY) }).uniq.first(4).map { |file, line| describe(file, line) }.join("\t")
      made = @made[[Process.pid, site]] ||= [0, id.bytes.first(8)]
      File.write('/tmp/.forktree-ids', "#{Process.pid}\tid\t#{site}\n", mode: 'a') if (made[0] += 1) <= 2
    rescue StandardError # no note is worth the program's call
      nil
    end

    def self.describe(file, line)
      source = File.file?(file) ? File.readlines(file)[line - 1].to_s.scrub.split('SecureRandom').first : ''
      "#{file}:#{line} #{source}".split.join(' ')[0, 400]
    end

    def self.report
      GC.start
      texts = ObjectSpace.each_object(String).to_a
      kept = @made.map do |(pid, site), (count, numbers)|
        start = numbers.pack('C*')
        "#{start}\t#{site}\n" if pid == Process.pid && count == 1 && texts.any? { |text| text.b.include?(start) }
      end
      File.write("/tmp/.forktree-kept-#{Process.pid}", "#{kept.join}end\n")
    end

    # SecureRandom gets these from a module, so they can be hidden as soon as it is defined.
    def self.watch(maker)
      maker.singleton_class.prepend(Module.new do
        %i[uuid hex base64 urlsafe_base64 alphanumeric].each do |name|
          module_eval "def #{name}(*) id = super; Forktree::IDs.note(id); id end", __FILE__, __LINE__
          ruby2_keywords name if respond_to?(:ruby2_keywords, true)
        end
      end)
    end

    name_of = Module.instance_method(:name)
    TracePoint.new(:end) do |event|
      next unless name_of.bind(event.self).call == 'SecureRandom'

      watch(event.self)
      event.disable
    end.enable
    Signal.trap(16) { report } # SIGSTKFLT, which the kernel never sends
  end
end
