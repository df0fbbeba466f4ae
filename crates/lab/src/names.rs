//! A list of names that takes little more memory than their text, since a folder can have millions.

/// Names, each with a value.
pub(super) struct Names<T> {
    text: String,
    entries: Vec<Entry<T>>,
}

struct Entry<T> {
    start: usize,
    end: usize,
    value: T,
}

impl<T> Default for Names<T> {
    fn default() -> Self {
        Self { text: String::new(), entries: Vec::new() }
    }
}

/// Puts them in order.
impl<S: AsRef<str>, T> FromIterator<(S, T)> for Names<T> {
    fn from_iter<I: IntoIterator<Item = (S, T)>>(named: I) -> Self {
        let mut text = String::new();
        let mut entries = Vec::from_iter(named.into_iter().map(|(name, value)| {
            let start = text.len();
            text.push_str(name.as_ref());
            Entry { start, end: text.len(), value }
        }));
        entries.sort_unstable_by_key(|it| &text[it.start..it.end]);
        Self { text, entries }
    }
}

impl<T> Names<T> {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn at(&self, index: usize) -> (&str, &T) {
        let Entry { start, end, value } = &self.entries[index];
        (&self.text[*start..*end], value)
    }

    pub(super) fn get(&self, name: &str) -> Option<&T> {
        self.starting_with(name).next().filter(|it| it.0 == name).map(|it| it.1)
    }

    pub(super) fn starting_with(&self, prefix: &str) -> impl Iterator<Item = (&str, &T)> {
        let first = self.entries.partition_point(|it| &self.text[it.start..it.end] < prefix);
        (first..self.len())
            .map(|index| self.at(index))
            .take_while(move |it| it.0.starts_with(prefix))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_found_by_itself_or_by_its_start_and_not_by_a_neighbour() {
        let names = Names::from_iter(["b.2", "é", "a/b", "b", "", "b.1", "c"].into_iter().zip(0..));
        assert_eq!(
            ["b", "", "é", "b.", "a", "d"].map(|it| names.get(it).copied()),
            [Some(3), Some(4), Some(1), None, None, None]
        );
        assert!(names.starting_with("b.").eq([("b.1", &5), ("b.2", &0)]));
    }
}
